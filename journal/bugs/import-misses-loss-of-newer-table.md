# An import misses the lost shard of a table that is newer than its export

**Found by** an independent model-run test of [the fix for shards that are lost before an import](shard-lost-before-import.md).

**How it shows.** A subscription to `a.*` is exported, and then gets a new table. It is deleted, an unsafe recovery replaces that table's shard, and it is imported. It runs with no failure, and its replay empties the table in the copy, which had the only rows left.

**Cause.** An export's `split_keys` has only the ids that were followed then, and `findRebuilt` looks at no others. By reading, a `TRUNCATE` or a new partition does the same.

**Open.** No fix has been tried. The export could also say whether the keys above the highest id were in a shard that had been split, since every later table's shard comes from that one.

**Test.** `catalog.TestAnImportNoticesTheLostShardOfATableThatIsNewerThanItsExport` is expected to fail.
