# An OpenSearch that came back empty was never filled again

**Found by** an independent model-run test of Redis and OpenSearch.

**How it showed.** With 600 partitions the sink retried for ever at the limit on fields.

**Cause.** The server made the state's index for the owner's next write, with no mapping, and then mapped each entry as two fields.

**Fix.** A claim turns dynamic mapping off in such an index.

**Test.** `tables.TestOpenSearch/stateless`.
