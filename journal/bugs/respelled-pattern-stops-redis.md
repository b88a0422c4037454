# The remedy for a renamed key stopped a Redis sink again

**Found by** an independent model-run test of Redis and OpenSearch.

**How it showed.** The error said to write `{key}` for `{id}`. The sink then blamed a sink with another pattern, and said to delete the rows.

**Cause.** Keys belong to a state, which goes by the pattern's text.

**Fix.** A later session of the same store and name takes over the keys of its former spelling.

**Test.** `tables.TestRedis/respelled`.
