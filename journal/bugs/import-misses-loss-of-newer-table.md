# An import missed the lost shard of a table that was newer than its export

**Found by** an independent model-run test of [the fix for shards that are lost before an import](shard-lost-before-import.md).

**How it showed.** A subscription to `a.*` was exported, and then got a new table. It was deleted, an unsafe recovery replaced that table's shard, and it was imported. It ran with no failure, and its replay emptied the table in the copy, which had the only rows left.

**Cause.** An export's `split_keys` had only the ids that were followed then, and an import looked at no others. A `TRUNCATE`, a new partition or a rename into the rules did the same.

**Fix.** An export asks PD about the keys of all other tables, and of those to come. An import looks them all up, and fails the subscription if a rebuilt shard has an id that its rules have picked since its position. If the definitions cannot say, it fails too.
An export must work without the store. So if PD has not answered in a second, all keys count as split if the followed ones are. TiKV begins with one shard, so that is wrong only after an earlier recovery.

| Rejected | Why |
|---|---|
| One flag for the keys above the highest id | It misses a rename into the rules, and an exchange |
| Keeping every table's keys in the record of splits | A loss that nobody followed would fail later subscriptions |

**Cost.** An export of subscriptions to tables takes up to a second more for each page. Their import asks PD for the shards of every table, 2,048 to a call.

**Tests.** `catalog.TestARebuiltShardFailsTheSubscriptionsThatMayHaveHadItsRows` and `tables.TestAnImportFailsForTheLostShardOfATableThatCameAfterTheExport`.
