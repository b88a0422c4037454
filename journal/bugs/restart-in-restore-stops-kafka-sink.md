# A stream heard of a change to a table that it had never been told of

**Found by** an independent model-run test of imports, flashbacks and moves.

**How it showed.** A restore ingested a definition, and the pullers restarted under an open stream. At the restore's end a Kafka sink panicked. By reading, an ingested drop was never sent at all.

**Cause.** An ingested definition looks old. So what a puller takes for a change depends on when it loaded, and a stream moves between pullers.

**Fix.** A restore's end lists every table or prefix, and the stream compares that with what it was told. It replaces whatever differs. Raw keys also get a clear for each id that had rows and now has no table, which serves a consumer that has reconnected meanwhile.
The new test showed one more fault: a puller refused the leg of a table that it had never known, and that ended the stream. It now serves that leg with no rows.

**Cost.** Each stream keeps its tables' encoded definitions, and gets them all once for each restore.

**Test.** `pipeline.TestEachSchemaChangeLeadsOnFromWhatTheStreamWasTold` and `TestRawKeysFollowTheListAtTheEndOfARestore`; `schema.TestTheEndOfARestoreShowsEveryPrefixAndHidesRowsOfNoTable`; `TestARestoreIsFollowedThoughEveryPullerRestartsUnderItsStreams` in `test/tables`.
