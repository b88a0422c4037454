# A subscription can start before a loss from before the upgrade

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Release `5f0f7990` saw a loss and failed a subscription. After the upgrade, `create --start` gave a watermark after 18 of the 20 rows of that time.

**Cause.** That release records no loss. It takes the keys out of its record of splits, so the empty shard passes for one that was never split.

**Tried.** The first guess was that it stores an empty record, which could be filled in. It stores none, and that change was undone.

**Left to try.** At the upgrade, record a loss for the shards at version 1 among the keys of failed subscriptions. That misses those that were sought or deleted since.

**Test.** `catalog.TestNothingStartsBeforeALossThatTheLastReleaseHasJudged` is expected to fail.
