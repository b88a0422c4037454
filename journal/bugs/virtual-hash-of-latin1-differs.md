# A virtual `md5` or `length` of `latin1` text had other values than the source's

**Found by** an independent model-run test of the replicas.

**How it showed.** For `José` in UTF-8, MySQL and MariaDB gave a length of 4 and not 5, and another hash, under a watermark. A widening changed them.

**Cause.** TiDB keeps the bytes that the client sent. A replica keeps the characters, in whichever character set its column has.

**Fix.** A function of bytes gets its argument converted back. The invisible column that says how a key is spelled now does so for these columns too. If rows that are not plain ASCII predate it, the sink has the table rescanned.

Leaving the column out would have taken it from tables that have only ASCII, and always converting to UTF-8 would have spoiled the rows in single bytes. Neither was built.
Each argument of `concat`, `concat_ws`, `coalesce` and `ifnull` is converted by itself. Any other function of two texts that are spelled in different ways may still differ. No TiDB was run.

**Cost.** Such a table is altered once at the upgrade, and perhaps rescanned.

**Test.** `TestRules`, "a function of latin1 bytes sees the source's, in any spelling and width" and the two cases after it.
