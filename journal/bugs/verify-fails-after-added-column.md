# `verify` failed Redis and OpenSearch after a column was added or moved

**Found by** an independent model-run test of Redis and OpenSearch.

**How it showed.** Every row was `changed`, although the sink had followed the DDL.

**Cause.** Such a DDL reloads nothing, and the comparison went by the bytes of the JSON.

**Fix.** It goes by the members, and takes a missing one for null. That parses each row on both sides.

**Test.** `tables.TestRedis/large`.
