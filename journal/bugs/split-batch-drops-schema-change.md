# A split batch dropped a schema change

**Found by** an independent model-run test of streams that read ahead.

**How it showed.** With `OrderByTable` and `Split`, a `TRUNCATE` was in no batch, and the copy kept its rows under later watermarks.

**Cause.** A split ends at its newest row, and passes over the checkpoints below that. With `OrderByTable` schema changes lie there too, and each overwrote the last.

**Fix.** Within a split, a schema change ends a batch as a clear does, and begins the next. Both now hand over the earlier rows with the definitions of their own time; a clear had given none.

**Test.** `client.TestASchemaChangeWithinASplitBeginsABatch`.
