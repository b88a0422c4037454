# In a rolling upgrade, an archive in Redis moved a table's live rows to another's keys

**Found by** an independent model-run test of [the archives' moves](../archive-notes.md#redis-and-opensearch), which caused it. No release has it.

**How it showed.** The sink ran at a new puller, then at one of `5f0f7990` while a table was rotated, and then at a new one. That moved the new table's rows to the rotated one's name, under a watermark.

**Cause.** The older release leaves the records of the places as they were, so they named the wrong table.

**Fix.** The progress says that its owner has kept them up, and the older release drops that field. An owner that does not find it forgets them.

**Test.** `tables.TestRedis/stale`.
