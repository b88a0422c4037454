# A replay to before a snapshot brought back rows that a range delete had taken

**Found by** [the model of what a copy is owed](../what-a-copy-is-owed.md), which had to give that case up. A test with whole processes then showed it.

**How it showed.** Keys were deleted by range and loaded again, with no announcement. A subscription then got a right snapshot, and was later sought to before the load. The older rows came back.

**Cause.** The replay came from the puller's log, which another subscription had kept. A range delete takes history from the store, and not from the log.

**Fix.** The changes from before a subscription's last snapshot come from the store, as those of added keys already did. That time outlasts later seeks and exports.

The first plan was to count a snapshot as a rescan, so that such a replay scans every key again. That needs no trust in the store's history, but it would reload a whole copy at each seek to before its creation.
The store's history is enough: it lacks what a range delete took, and has an ingested row at its timestamp, beside the versions that it hides.

**Cost.** Such a replay reads the store even where the log has the changes. The log seldom does, since it drops what everyone has acknowledged.

**Test.** `TestAReplayToBeforeASnapshotBringsNoRowBackThatARangeDeleteTook` in `test`.
