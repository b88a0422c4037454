# A shard that was lost between an export and its import went unnoticed

**Found by** a model's reading of [an earlier fix](export-forgets-lost-shard.md). A test with whole processes then showed it.

**How it showed.** A subscription was deleted, an unsafe recovery replaced its shard, and its export was imported. The import reported no failure, though the copy had rows that the store had lost. A loss of its cluster's etcd would do the same.

**Cause.** [The record of splits](unsafe-recovery-unnoticed.md) has only the keys of its own catalog's subscriptions.

**Fix.** An export has the subscription's share of that record. An import looks those shards up, and fails the subscription if one is back at version 1. Keeping every key in the record would have failed later subscriptions for a loss that was never theirs.

A second fault was found beside it. A loss spared whatever was accepted between its notice and its storing, which may wait for etcd. So a change or an import in that time hid it. Now only a create or a seek does.

**Cost.** An import asks PD for every shard of what it restores. Exports of earlier releases have no such record, and as before, an empty shard that has been merged away leaves no sign.

**Tests.** `TestAShardThatIsLostBetweenADeleteAndAnImportFailsTheSubscription` in `test/tables`, and `catalog.TestOnlyASeekAnswersALossThatHasBeenNoticed`.
