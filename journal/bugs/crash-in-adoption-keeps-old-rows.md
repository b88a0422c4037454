# A crash while a namesake was adopted kept its old rows

**Found by** an independent model-run test of the replicas.

**How it showed.** The source created a table of which the replica had an old copy. After a crash it had 300,001 rows for one.

**Cause.** The ownership was committed first, and only memory said that the rows must go.

**Fix.** They are marked as stale in the commit that takes the table. One that has no key or is partitioned is recorded as holding none of the source's rows, and so is emptied.

**Cost.** None.

**Test.** `test/replicas.TestRules`, "a new table has an old namesake".
