# A cache that was full was not invalidated

**Found by** an independent model-run test of Redis and OpenSearch.

**How it showed.** At `maxmemory` the sink retried with `OOM`, and readers got stale entries.

**Cause.** The sink must write its state before any delete, and Redis refused that.

**Fix.** Every script but the one that writes rows has the flag `allow-oom`.

**Test.** `tables.TestRedis/crammed`.
