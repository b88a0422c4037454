# A large delete each second froze its shard for as long as they came

**Found by** an independent model-run test of the fixes to the feed and the access file.

**How it showed.** An outbox of 10 MB was filled and purged every second. No change or watermark came until that stopped, where the last release had 0.9 s of lag.

**Cause.** [The fix for large events](large-delete-breaks-memory-limit.md) registered the shard again after each. The next event ended that registration in mid-catch-up, and each try had more to read.

**Fix.** The shard is polled for ten seconds instead. A poll ignores live events, and leaves a gap if its rows do not fit, so each one gets further. Its own short registration still receives a large event whole.

**Test.** `feed.TestShardWhoseRowsWereSkippedGetsThemByAPoll`.
