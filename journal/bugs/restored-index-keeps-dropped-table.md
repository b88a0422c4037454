# A restored index kept a dropped table's documents

**Found by** an independent model-run test of Redis and OpenSearch.

**How it showed.** The manual's restore brought back the index of a table that had since been dropped or renamed, and nothing emptied it.

**Cause.** The sink forgot the indexes that were replaced, and swept only those of present tables.

**Fix.** A replaced index is stored as spoiled until it has been swept, whether or not it has a table. Only its own table is scanned again, and the stream keeps its stored position, which an archive needs.

**Test.** `tables.TestOpenSearch/dropped`.
