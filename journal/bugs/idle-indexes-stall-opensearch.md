# Idle indexes stalled a distant OpenSearch

**Found by** an independent model-run review of the design, by reading, and then an independent model-run test of Redis and OpenSearch.

**How it showed.** With 100 tables and 100 ms, a change took 11 s, and `verify` timed out.

**Cause.** The sink asked about each index in turn, under the lock that each write needs. It also remembered the indexes of dropped tables for ever.

**Fix.** It asks about a hundred or so in two requests, and no write waits. A dropped table's index is forgotten once it is deleted. Each save still rewrites the whole state, which is one document.

**Test.** `tables.TestOpenSearch/idle` and `/dropped`.
