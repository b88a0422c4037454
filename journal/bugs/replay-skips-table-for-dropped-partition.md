# A replay left out a table that had lost a partition

**Found by** an independent model-run test of withholding.

**How it showed.** A subscription with `!shop.cards` began in the past. One partition of another table had been dropped since, and none of that table's earlier changes came.

**Cause.** An earlier version of a table was sent only if the next had all of its partitions.

**Fix.** [Rules apply forwards](../rules-apply-forwards.md): it is sent unless a command withholds what became of it.

**Test.** `view.TestWhatAStreamSendsOfThePast`, and the model, which excuses no table that has had only ordinary DDLs.
