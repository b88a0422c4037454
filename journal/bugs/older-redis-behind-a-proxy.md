# Redis went back to older data behind a proxy, and the watermark went on

**Found by** an independent model-run test of Redis and OpenSearch.

**How it showed.** The server restarted from an RDB file while a proxy kept the sink's connections. Rows kept their old values for good.

**Cause.** An unbroken connection was taken for proof that nothing was lost. The fence compared only the owner, which the older data had too.

**Fix.** Each script counts itself in the state, and fails if the count is below what was confirmed ([the watermark's rule](../proof-for-watermarks.md)). A cache's deletes are now scripts too.

**Test.** `tables.TestRedis/back`.
