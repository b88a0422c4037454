# The readers failed on an exchanged partition's old files

**Found by** an independent model-run test of files and their restores.

**How it showed.** After `EXCHANGE PARTITION` and `ADD COLUMN`, DuckDB gave a conversion error.

**Cause.** Files go by physical id, and columns' ids count for each table. The other table's cleared rows were cast to this one's types.

**Fix.** The readers leave out files from before a DDL cleared their id.

**Cost.** None.

**Test.** `files.TestAnExchangedPartitionIsNotReadWithItsFormerTablesFiles`, and for Spark `exchange-partition.sql`.
A first draft of that kept the row with the dropped column's bytes. Every sink then refused it, since the store itself has those under the new column's id. We do not know what TiDB makes of such a row.
