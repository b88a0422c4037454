# A subscription can start before a loss from before the upgrade

**Open,** if each subscription that the loss failed has been sought or deleted by the upgrade.

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Release `5f0f7990` saw a loss and failed a subscription. After the upgrade, `create --start` gave a watermark after 18 of the 20 rows of that time.

**Cause.** That release records no loss. It takes the keys out of its record of splits, so the empty shard passed for one that was never split.

**Fix.** The upgrade records a loss for the shards at version 1 among the keys of the subscriptions that are still failed.

**Wrong guesses.** The first was that the release stores an empty record, which could be filled in. It stores none. The second was to count every shard at version 1 but a store's only one. That is right for TiKV, but the simulated store begins with many, and giving those a later version would make losses easier to see there. The third was to count the keys of those that were sought or deleted, which [refused ordinary seeks](upgrade-invents-a-loss.md) there.

**What cannot be known.** A shard that has been split or merged before the upgrade leaves no sign. The changelog says not to start before such a recovery.

**Test.** `catalog.TestNothingStartsBeforeALossThatTheLastReleaseHasJudged`, of which two cases are expected to fail.
