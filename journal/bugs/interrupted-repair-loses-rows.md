# An interrupted `verify --repair` lost rows

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After a signal amid the repair of 9,000 rows, about 1,000 were gone for good, under a fresh watermark.

**Cause.** The comparison deleted wrong rows, one commit at a time. Only afterwards did the rescan record that they were owed.

**Fix.** `verify` no longer writes, and its transaction is read-only. Where a row may have to go, [the whole table is rescanned](../verify.md#decisions).

**Cost.** An extra row at a replica, or a changed one beside a second unique index, reloads its table. The replica has no watermark meanwhile.

**Test.** `test/tables.TestReplicas`, "a repair mends more rows than are listed". A reader counts the rows all through the repair.
