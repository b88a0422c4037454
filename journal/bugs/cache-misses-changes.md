# A cache kept entries whose changes had passed it by

**Found by** an independent model-run test of Redis and OpenSearch.

**How it showed.** Stale entries stayed under a fresh watermark in three ways: after a subscription was deleted and created again, after a route gave a table new keys, and with `--keys-only` after a DDL had converted a column.

**Cause.** A list swept a cache only after a seek or a loss. And the view dropped a schema change whose visible columns were equal, although it converted rows.

**Fix.** A list sweeps every table that is new to its place or to this subscription, or whose rules have changed. The view keeps a change that rewrites rows.
So a new `del=` sink now deletes its tables' entries once, as it begins.

**Test.** `tables.TestRedis/passed` and `/invalidates`.
