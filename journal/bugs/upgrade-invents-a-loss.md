# An upgrade took a shard that was never split for a loss

**Found by** an independent model-run test of the upgrade. It was never released.

**How it showed.** One of two subscriptions was deleted on `5f0f7990`. After the upgrade, the other could not seek back: "the store was found to have lost some of these keys".

**Cause.** [The upgrade recorded a loss](upgrade-forgets-a-judged-loss.md) for the shards at version 1 among the keys of any subscription that had been sought or deleted. In TiKV only a lost shard or a store's only one has that version, but the simulated store begins with many.

**Fix.** That part is undone. The order of the shards' ids tells them apart instead.

**Tried.** Dating the loss no later than the last command of a subscription that has those keys and has not failed. That is sound, but still refused a create in the past after a delete.

**Test.** `catalog.TestAnUpgradeTakesNoFirstShardForALoss`.
