# A subscription could start before a loss from before the upgrade

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Release `5f0f7990` saw a loss and failed a subscription. After the upgrade, `create --start` gave a watermark after 18 of the 20 rows of that time.

**Cause.** That release records no loss. It takes the keys out of its record of splits, so the empty shard passed for one that was never split.

**Fix.** A catalog's first puller goes through all shards once. A store's first shards have the lowest ids, which rise with their keys. So an id that comes before a lower one was given later, and so was every higher id. A shard at version 1 with such an id is recorded as a loss, as is one among the keys of a failed subscription. This also finds a recovery from before fairfeed was installed.

**Wrong guesses.** The first was that the release stores an empty record, which could be filled in. It stores none. The second was to count every shard at version 1 but a store's only one. That is right for TiKV, but the simulated store begins with many, and giving those a later version would make losses easier to see there. The third was to count the keys of those that were sought or deleted, which [refused ordinary seeks](upgrade-invents-a-loss.md) there. The fourth counted only those that were still failed.

**What cannot be known.** A shard that has been split or merged before the upgrade leaves no sign. Nor does the last shard of a store in which every id still rises with the keys. The changelog says not to start before such a recovery.

**Tests.** `catalog.TestNothingStartsBeforeALossThatTheLastReleaseHasJudged`, `TestTheLastShardIsALossIfItsIDIsLaterThanASplit` and `TestAnUpgradeTakesNoFirstShardForALoss`.
