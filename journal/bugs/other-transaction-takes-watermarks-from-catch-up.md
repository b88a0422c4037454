# A transaction in another subscription's shard took the watermarks out of a catch-up

**Found by** an independent model-run test of the core.

**How it showed.** A consumer was away for a minute, while a transaction was open in a shard that it did not follow. It then got 116,000 changes and 58 s in one step, with no watermark between.

**Cause.** A reader that is behind gets its watermarks from the log's stamps. Those had one timestamp for each slice, the lowest of any shard that anybody followed.

**Fix.** Every second stamp is made from the frontier, which the feed works out once a second anyway, and gives held shards steps of their own. The same run now has 60 watermarks.

Stamps stay in memory with their blocks, so a slice gets at most eight held ranges. Past that, neighbouring ones are joined, and a reader whose keys lie between them still gets the lower timestamp.

**Test.** `feed.TestAHeldShardLowersOnlyItsOwnStamp` and `TestAStampCoversItsSliceInFewStepsAndClaimsTooMuchForNoKey`.
