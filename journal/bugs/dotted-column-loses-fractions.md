# A column with a dot in its name lost its fractions in OpenSearch

**Found by** an independent model-run test of Redis and OpenSearch.

**How it showed.** A `DOUBLE` named `price.usd` was mapped as `long`, and searches were wrong.

**Cause.** Such names were left to the server's guess, since it takes them for paths.

**Fix.** The sink follows the path, and maps it like any other.

**Test.** `tables.TestOpenSearch/dotted`.
