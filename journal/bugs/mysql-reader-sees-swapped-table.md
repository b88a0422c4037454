# A reader saw a swapped table beside an old watermark

**Found by** an independent model-run test of the replicas.

**How it showed.** A `REPEATABLE READ` transaction read the watermark, and after a `RENAME` summed an empty table. In PostgreSQL a truncation did the same to a reader that took no lock.

**Cause.** No snapshot covers names or files, so the reader saw the DDL, and not the null watermark before it.

**Fix.** The view reads a small table that the sink [truncates before such a DDL](../replica-rules.md#readers-across-a-ddl). That waits for those who have a watermark, and keeps one from older snapshots.

**Cost.** A long transaction that has read the view delays such DDLs of every replica at the server, and other readers of the view queue behind each try.

**Test.** `test/replicas.TestRules`, "a swap waits for the readers that have a watermark". `test/replicas.TestRules`, "a snapshot from before a truncation gets no watermark".
