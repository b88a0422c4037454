# A table that was taken over lost rows to its collation

**Found by** an independent model-run test that started from other tools' public bug reports.

**How it showed.** One `CREATE TABLE` tells case apart in TiDB and not in MySQL. After the takeover from TiCDC, one row of three was left, under a watermark.

**Cause.** Adoption compared only types and the names of unique keys. The replay then evicted one row, and a delete by a key that was never written took another.

**Fix.** The table's definition is stored as it is found, with each column marked whose character set, collation, nullability or expression differs. The ordinary comparison with the source then alters it, also after a crash.

**Cost.** Such a table is rewritten once. With a snapshot it is emptied first.

**Test.** `test/replicas.TestRules`, "a table that keeps its rows gets the source's collation". `test/replicas.TestRules`, "a table is taken over".
