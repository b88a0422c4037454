# A restored archive stopped at a table that it had set aside before

**Found by** an independent model-run test of the replicas.

**How it showed.** After a restore from a dump, the sink stopped with "Table 'orders_archived_…' already exists".

**Cause.** The name came from the table's serial, which the restore brought back.

**Fix.** Each such name is new.

**Cost.** The rows are then in two such tables.

**Test.** `test/replicas.TestRules`, "rows are set aside again after a restore".
