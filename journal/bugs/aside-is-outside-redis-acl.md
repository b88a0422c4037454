# An archive in Redis stalled if its user was limited to the pattern's keys

**Found by** an independent model-run test of [the archives' moves](../archive-notes.md#redis-and-opensearch), which caused it. No release has it.

**How it showed.** With `set=orders:{key}` and the ACL `~orders:*`, a narrower rule had the sink retry for ever.

**Cause.** Rows were set aside under `orders_archived_…:`, which does not fit the pattern.

**Fix.** The suffix follows `{table}`, or else begins the first value, so the keys always fit.

**Test.** `redis.TestAMovedRowGetsTheKeyThatItsTableGivesIt`.
