# An open transaction holds its shards' watermark for as long as it lasts

**Found by** [a review](../lag-past-5-s.md) of the cases in which the manual lets lag pass 5 s.

**How it showed.** In `huge-transaction.yaml` a transaction is open for 25 s, and the subscriptions of its shards get no later watermark meanwhile. Their other changes arrive, and [other shards go on](../long-transactions.md).

After a restart or a gap, one that [cannot be pushed](restart-stops-held-shards-changes.md) stops those other changes too.

**Cause.** A puller takes a shard's progress from its node, which does not resolve past an ordinary transaction's lock.

**Open.** Nothing was tried. It is not beyond every puller: a reader can push the least timestamp at which a transaction may commit, as our snapshots' reads do. A puller could push each old transaction in every round, and resolve its shards by itself.
That would not work for an async commit, and it writes to the users' locks. A lock that the puller had missed or shed would also become a lost change, which is why [resolving shards ourselves](../long-transactions.md#the-options) was turned down before.

**Test.** No test asserts a speed. The lag that this prints shows it:

```sh
bin/fairfeed-lab run scenarios/huge-transaction.yaml
```
