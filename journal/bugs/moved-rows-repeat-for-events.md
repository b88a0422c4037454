# A DDL repeats old rows to readers of events, if the sink has several parts

**Found by** an independent tester, on a real broker: `readers=events`, a snapshot and two parts; then `pause`, `ALTER TABLE ... ADD c INT DEFAULT 1`, `change --where` and `resume`.

**How it shows.** A table of 100 rows had 200 inserts. No row is lost, and none has wrong values.

**Causes.** The first guess was the second cause alone, until a sink of one part did the same.

1. A change of rules is compared through the DDLs that its stream has yet to pass. A table that one of those had altered counted as added, and so was scanned. **Fixed:** for readers of events it counts as changed.
2. A DDL can give one part the rows that another has yet to send. So [a DDL's scan was spared](../only-what-it-wrote.md#readers-of-events) only if the acknowledgements proved that no part owed any just before it. They prove nothing while a change is unacknowledged, while any table's snapshot is unfinished, or once a part has passed the DDL and another starts again before it.

**Fix for the second.** No part asks what another owes. Each sends what it owes of a table's former ids just before the DDL that moves their rows, read exactly as of then, and every such scan is spared.
A DDL that leaves the ids alone needs nothing: rows that are still owed come later, with the new columns. The cost is that the changes after such a DDL wait for that one table's rows.

| Tried or weighed | Verdict |
|---|---|
| Each part stores, with its acknowledgement, since when it has owed nothing | It cannot be exact. If one part has sent its rows and another has not, the new ids mix both. A part that is ahead would also decide before an import had made another owe rows |
| Read all that is owed exactly, at that DDL | Simpler, but changes would wait for the rest of a snapshot of every table |
| The first draft of the fix | It lost the other tables' rows, since a leg's last page covers its whole span |
| The second | It sent a table twice after `seek`, the DDL and a `change`: an unacknowledged snapshot owes every key, and so the new ids too |

**Tests.** `TestReadersOfEventsGetNoOldRowFromADDLBesideAChange`, and `TestReadersOfEventsGetAllOfTheSnapshotThatTheyAskedFor`, which now counts the records too.
