# An open transaction holds its shards' watermark for as long as it lasts

**Found by** [a review](../lag-past-5-s.md) of the cases in which the manual lets lag pass 5 s.

**How it showed.** In `huge-transaction.yaml` a transaction is open for 25 s, and the subscriptions of its shards get no later watermark meanwhile. Their other changes arrive, and [other shards go on](../long-transactions.md).

After a restart or a gap, one that [cannot be pushed](restart-stops-held-shards-changes.md) stopped those other changes too.

**Cause.** A puller takes a shard's progress from its node, which does not resolve past an ordinary transaction's lock.

**Fixed for the other changes.** After a scan for locks at some timestamp, only the locked keys can still commit at or below it. A repair now leaves out just those keys, where it left out their whole shards.
Each is a step in the stream's progress, so past 256 of them it leaves out the keys from a shard's first lock to its last. No async commit has more by default.

**Open** for the watermark. A transaction that cannot be pushed may commit just above its start, so no puller can pass it. For the others nothing was built. It is not beyond every puller: a reader can push the least timestamp at which a transaction may commit, as our snapshots' reads do. A puller could push each old transaction in every round, and resolve its shards by itself.
That would not work for an async commit, and it writes to the users' locks. A lock that the puller had missed or shed would also become a lost change, which is why [resolving shards ourselves](../long-transactions.md#the-options) was turned down before.

**Tests.** `TestATransactionThatCannotBePushedHoldsOnlyItsOwnKeysAfterARestart`, on real processes. `feed.TestAShardIsResolvedPastATransactionThatCanBePushed` is expected to fail. The lag that this prints shows it:

```sh
bin/fairfeed-lab run scenarios/huge-transaction.yaml
```
