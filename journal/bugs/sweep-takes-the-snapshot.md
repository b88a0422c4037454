# A snapshot after a change of key left Redis and OpenSearch empty

**Found by** an independent model-run test of Redis and OpenSearch, and an independent model-run check of the sinks' copies under random commands.

**How it showed.** Pause, run `MODIFY id BIGINT` or drop the key, and seek with a snapshot. No row was left, under a fresh watermark.

**Cause.** A list swept an id's former rows below its timestamp plus one. An exact snapshot's rows are as of that very timestamp.

**Fix.** By [a list's rule](../securing-rows.md), a list sweeps only earlier epochs.

**Test.** The chapter `crowds` of `tables.TestEverySinkConforms`.
