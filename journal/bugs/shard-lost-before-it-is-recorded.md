# A shard that was lost before its split was recorded went unnoticed

**Found by** `TestATablesShardThatIsLostWhileNoPullerRunsFailsItsSubscription`, which failed three times in four on an idle machine and passed on a busy one.

**How it showed.** A subscription is created and read, every puller is killed within a second, and an unsafe recovery replaces one of its shards. The subscription then went on.

**Cause.** Pullers stored [which keys had been split](unsafe-recovery-unnoticed.md) once a second, and a stream's watermarks did not wait for that.

**Fix.** The record is gone. PD's `generateCreateEmptyRegionPlan` gives each replacement version 1 and an id from its allocator, and only a store's first shard is otherwise made at version 1.
So a create, an import and a seek with a snapshot each take an id from that allocator, and store it with the subscription. A shard at version 1 with a later id is its loss, whenever that is found. The feed asks the catalog before it follows one.

That is one call to PD for each command, in place of a read of etcd each second by each puller. No row or watermark waits, and there is no window, since the id is stored before the subscription exists.
An export has the id, and no longer surveys the store. The last release's record is read once, for a loss during the upgrade, and its exports' `split_keys` still count.
A subscription to tables is now spared if none of its own had those keys.

| Option | Why not |
|---|---|
| Hold a shard's watermark until its keys are recorded | Every new table would wait for a write to etcd, and would stop while etcd is away |
| Store no position until then | A consumer may keep its own. And pullers may die before they have seen the shard at all |
| Survey the keys at `create` | It lists 450,000 shards, and a later subscription would fail for an earlier loss |

This page first doubted the id, as meaning nothing in another store or after PD is restored. But an export is refused by any other store, and a PD that gives an id twice breaks TiKV itself, which is why `pd-recover` asks for a higher one.

**What no rule can notice.** A recovery leaves no such shard if it promotes a replica that lacks its last writes, or once the empty shard has been merged or split, as may happen while no puller runs.
PD and the feeds then answer as they would in a store that has lost nothing: the same epochs can come from ordinary splits and merges, and a dead node is removed without a recovery too. PD's own report of a recovery is in its leader's memory, and `tikv-ctl` makes none.
Only the rows differ. That is the case of [a range delete](writes-that-no-feed-carries.md), where the proof is, and it shares that line of the README.

**Tests.** `tables.TestAShardThatIsLostBeforeAnyPullerFollowsItFailsItsSubscription`, and in `catalog`, `TestARebuiltShardFailsTheSubscriptionsThatMayHaveHadItsRows`, `TestOnlyASnapshotAnswersALossThatNobodyHasNoticed` and `TestTheLastReleasesRecordsStillTellOfALoss`.
