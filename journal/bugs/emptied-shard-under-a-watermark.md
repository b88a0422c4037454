# A shard of OpenSearch that was given up stayed empty under the watermark

**Found by** an independent model-run test of Redis and OpenSearch.

**How it showed.** After `allocate_empty_primary`, half of the documents were gone, and the sink said that it delivered.

**Cause.** An index was known by two settings, which a new shard does not change.

**Fix.** The state has a digest of the shards' `history_uuid`, and each watermark checks it ([the watermark's rule](../proof-for-watermarks.md)). The sink's user now needs to read the indexes' statistics.

**Test.** `tables.TestOpenSearch/shard`.
