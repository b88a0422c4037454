# A dead client's locks stayed while the store's clock stood still

**Found by** an independent model-run test that compared the puller's assumptions with the source of TiKV, PD and client-go.

**How it showed.** PD's clock was set back by two minutes, so its timestamps rose only in their logical part. A client died between its primary's commit and its secondary's, and the watermark waited for the clock.

**Cause.** Every age in the feed is a difference of physical parts, and those were all equal.

**Fix.** The feed compares the store's clock with its own every 3 s. While the store's stands still, every lock that was seen before the last comparison goes to the resolver.
Two things follow from the store's clock and stay. A transaction that never committed expires only once that clock moves, and lag is measured by it, so it reads low meanwhile.

**Test.** `feed.TestLockGoesToTheResolverWhileTheStoresClockStandsStill`.
