# Two rows of a snapshot became one

**Found by** an independent model-run test of the replicas.

**How it showed.** The source had `aB3x` and `Ab3X` in a unique column. An empty table in MySQL's default collation ended with one of them, a watermark and no error.

**Cause.** The sink compared no collations when it took the table. It also took a snapshot's rows for a replay, in which it deleted any row in their way.

**Fix.** The table [gets the source's collation](adopted-collation-loses-rows.md). A replay deletes no rival: the new row [waits](../replica-rules.md#who-gives-way), and if the rival stays the error names both.

**Cost.** A replay is slower for each row that collides.

**Test.** `test/replicas.TestRules`, "an empty table gets the source's collation". `test/replicas.TestRules`, "two rows of a snapshot that would become one are both named".
