# A DDL repeats old rows to readers of events, if the sink has several parts

**Found by** an independent tester, on a real broker: `readers=events`, a snapshot and two parts; then `pause`, `ALTER TABLE ... ADD c INT DEFAULT 1`, `change --where` and `resume`.

**How it shows.** A table of 100 rows had 200 inserts. No row is lost, and none has wrong values.

**Causes.** The first guess was the second cause alone, until a sink of one part did the same.

1. A change of rules is compared through the DDLs that its stream has yet to pass. A table that one of those had altered counted as added, and so was scanned. **Fixed:** for readers of events it counts as changed.
2. A DDL can give one part the rows that another has yet to send. So [a DDL's scan was spared](../only-what-it-wrote.md#readers-of-events) only if the acknowledgements proved that no part owed any just before it. They prove nothing while a change is unacknowledged, while any table's snapshot is unfinished, or once a part has passed the DDL and another starts again before it.

The second is **open**. A DDL that leaves the table its physical ids moves no row to another part, so each part could decide alone. That was built, and ended the repeats after an added column.
It was withdrawn unchecked: in an unfinished snapshot, a part that had sent its rows no longer sent them again with the new column, while the others did. A DDL that brings other ids would repeat rows in any case.
Not tried: to have each part store, with its acknowledgement, since when it has owed nothing. A subscription with one part, or with no snapshot, never repeats them.

**Tests.** `TestReadersOfEventsGetNoOldRowFromADDLBesideAChange`, whose case `moved` is expected to fail, and `TestReadersOfEventsGetAllOfTheSnapshotThatTheyAskedFor`.
