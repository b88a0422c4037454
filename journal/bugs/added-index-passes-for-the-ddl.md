# An index that the operator added passed for the sink's own DDL

**Found by** an independent model-run test of the replicas.

**How it showed.** The puller restarted while its `ADD COLUMN` and the operator's `CREATE INDEX` both waited for a reader. The column never came, and the watermark did.

**Cause.** Any change of `SHOW CREATE TABLE` counted as proof that the DDL had run.

**Fix.** An unchanged table still proves that it has not. Otherwise the sink has the server describe the definitions before and after, and looks only at what differs between them. Columns that swap names go by way of others, so that each statement leaves a trace.

**Cost.** Two empty tables are made and dropped after such a crash.

**Test.** `test/replicas.TestRules`, all of "crashes", which add an index after each crash.
