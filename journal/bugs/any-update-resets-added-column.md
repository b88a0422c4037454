# Every update reset a reader's column, in a table with a unique prefix

**Found by** an independent model-run test of the replicas.

**How it showed.** With `UNIQUE (url(50))`, an update of a counter was written as a delete and an insert.

**Cause.** Every column counted as one that may free a unique value, unless the index was plain.

**Fix.** Only those count that the index reads, also through generated columns.

**Test.** `test/replicas.TestRules`, "an update that frees no unique value keeps a reader's column".
