# A table that was truncated with triggers off read as whole

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** After a `TRUNCATE` under `session_replication_role = replica`, or between `DISABLE TRIGGER` and `ENABLE TRIGGER`, the table had one row of three under fresh watermarks.

**Cause.** Only the guard's trigger noticed a `TRUNCATE`.

**Fix.** Each of the sink's transactions first makes the test that shows up [a failed restore](failed-restore-reads-whole.md): the table may not be empty while its progress knows of a row. The old watermark stays until that next transaction.

Other writes with triggers off still pass, as they do any guard in PostgreSQL. `ENABLE ALWAYS` needs the table's owner, and covers only the first way. A change of the table's file would also stop the sink at a `VACUUM FULL`.

**Test.** `test/postgres.TestATableThatIsTruncatedWithTriggersOffLosesItsWatermarks`.
