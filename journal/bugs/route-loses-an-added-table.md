# A route just after `--add-table` left the table under neither name

**Found by** an independent model-run check of the sinks' copies under random commands.

**How it showed.** About one such table in four had no rows in Redis or OpenSearch, for good, under a fresh watermark.

**Cause.** The sink asked for no rescan if the rows were still owed. It learned that from the position in etcd, and resumed from the destination's, which was later.

**Fix.** A puller now answers for the position and the epoch of the stream that is being read ([a list's rule](../securing-rows.md)).

**Test.** The chapter `crowds` of `tables.TestEverySinkConforms`.
