# After a restart, an open transaction stopped all other changes of its own shard

**Found by** an independent model-run test of the core.

**How it showed.** A transaction had been open for 15 s when the pullers were restarted in turn. From then until its commit, no change of that shard arrived. Nothing was lost.

**Cause.** The held subscription was far behind the others, so the new log began after its position. A repair waits until the store has resolved past the log's start, and the shard's live changes wait for the repair.

**Fix.** A repair needs history that is final, which is less than resolved. So it pushes the open transactions past the log's start, as a snapshot's read does, and reads up to there. The watermark moves there too.
That is done only for shards that a lock is known to hold, and in the scheduler's slots.

A transaction that cannot be pushed still keeps the repair waiting: an async commit, or one whose client set no least timestamp for its commit. Its change could come after a later one of the same key.

| Rejected | Why |
|---|---|
| Start the log for every subscription that is held | From its position alone it cannot be told from a slow one, whose catch-up would pass no gate |
| Register again from the oldest lock | A running feed never moves back, and a lock may be hours old |
| Send the live changes ahead of the repair | The locked key's changes could be swapped |

**Tests.** `leg.TestAnOpenTransactionKeepsNoLaterChangeOfItsOwnShardFromALogThatBeganAfterIt`, `feed.TestOnlyShardsWhoseLocksArePushedAreSettled`, `locks.TestAShardIsPushedOnlyIfItsLocksAreFoundAndYield` and `tikv.TestLocksArePushedOnlyIfNoneCanStillCommitBelow`.
