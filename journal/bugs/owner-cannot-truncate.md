# With the manual's grants, a table's owner could not truncate it

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** The manual's `TRUNCATE` failed with "permission denied" for the progress table.

**Cause.** The guard deletes the progress with the rights of whoever truncates, and the progress table is the sink's user's.

**Fix.** The sink grants the table's owner `SELECT` and `DELETE` on the progress table. `SECURITY DEFINER` was rejected, since a function that a superuser has restored would then run as one.

**Test.** `test/postgres.TestATablesOwnerCanTruncateItWithTheManualsGrants`.
