# A repair of over 10,000 rows stopped a healthy replica

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Of 14,000 rows that had each other's unique values, 4,000 were left, and the sink stopped.

**Cause.** Only the listed rows were deleted and sent again. They collided with the others.

**Fix.** The first reading also keeps a sum for each table. If not all rows can be listed, each table whose sums differ is rescanned, or all the raw keys.
A table that somebody has emptied is rescanned too, since nothing less brings its watermark back.

**Cost.** Such a repair sends right rows again too. Each row that is compared updates one more sum.

**Test.** `test/tables.TestReplicas`, "a repair mends more rows than are listed" and "a repair brings back an emptied table's watermark".
