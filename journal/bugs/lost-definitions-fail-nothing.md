# A loss of the definitions' shard failed no subscription

**Found by** a model-written test of [the fix for newer tables](import-misses-loss-of-newer-table.md), whose recovery happened to take that shard too.

**How it showed.** The store seemed never to have had any table, so the import saw no loss among the subscription's. A stream that opens then lists no tables, and a copy drops them all.

**Cause.** A loss was compared only with the keys of rows, by an import and by a running puller.

**Fix.** A subscription to tables also fails if the keys of the definitions are lost. Its export says whether their shard had been split.

**Tests.** `catalog.TestALossOfTheDefinitionsFailsASubscriptionToTables`, and a case of `TestARebuiltShardFailsTheSubscriptionsThatMayHaveHadItsRows`.
