# The manual's way to move a table to another server failed

**Found by** an independent model-run test of the file and PostgreSQL sinks.

**How it showed.** After `pg_dump -t` of both tables, `update` was refused, and asked for a full load.

**Cause.** `pg_dump -t` copies a trigger but not its function, so the copy had no guard, like a table that anyone may have written.

**Fix.** The progress table's column `home` names the cluster, database and number of the table that was guarded. A table that has no guard and is not that one is a copy, and gets its guard back. The original is refused as before, and loses its `home`, so that a copy of it is refused too.

A trigger on a built-in function would be copied, but could not forget the progress at a `TRUNCATE`, and would outlive the documented `DROP FUNCTION`.
Writes to a copy before the sink opens it go unnoticed, as they do during any restore.

**Test.** `test/postgres.TestACopyOfBothTablesGoesOnUnlessTheOriginalHadLostItsGuard`.
