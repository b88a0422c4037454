# A limit on requests stalled OpenSearch

**Found by** an independent model-run test of Redis and OpenSearch.

**How it showed.** A 413 was retried for ever, and no key was named.

**Cause.** Every failed request was taken for an outage.

**Fix.** The driver halves a batch that is too large, and slows its pace. A single row is refused.

**Test.** `tables.TestOpenSearch/limited`.
