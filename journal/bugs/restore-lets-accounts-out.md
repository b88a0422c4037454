# During a restore, `*.*` sent the accounts' hashes

**Found by** an independent model-run test against TiDB's manual.

**How it showed.** `__TiDB_BR_Temporary_mysql.user` was followed.

**Cause.** Only TiDB's permanent databases were listed.

**Fix.** BR's prefix is never followed, nor are the databases of Lightning, which records rejected rows, TiCDC and TiDB Binlog.

**Cost.** None.

**Test.** `filter.TestTheDatabasesOfTiDBsToolsAreNeverFollowed`.
