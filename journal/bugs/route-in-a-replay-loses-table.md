# A route in a replay left an added table under neither name

**Found by** an independent model-run test of Redis and OpenSearch.

**How it showed.** Add a table, seek back to before that, and give it a route. Its rows went and never came.

**Cause.** An entry that was later than the stream was taken for the work of a DDL, which the stream would repeat with its scan. This one came from a list.

**Fix.** No entry is exempt. It costs a rescan of a table whose DDL is repeated after a crash or a seek back, which that DDL would mostly have scanned anyway.

**Test.** The chapter `crowds` of `tables.TestEverySinkConforms`, and `kafka.TestAListOfTablesDeletesRowsOnlyOnceTheyAreOwed`.
