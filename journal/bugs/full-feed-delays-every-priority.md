# When the feed itself does not fit, every subscription lags

**Found by** an independent model-run test of bursts.

**How it showed.** For 8 s one table was written at five times what the pullers' links carry. A subscription to other, quiet shards lagged by 34 to 57 s. No row was wrong, and both caught up by themselves.

**Cause.** A node sends all of a puller's shards on one stream, in order. So a quiet shard's rows and resolved timestamps wait behind the busy ones' backlog, at the node.
[Priorities](../those-behind.md#priorities) order what a puller sends, which helps only while it can still receive everything.

**Open.** Neither of these was built:

| Option | Cost |
|---|---|
| A second stream to each node, for the shards of `high` subscriptions | A change of priority registers shards again. Both streams share the node's quota, which the late one fills |
| Stop following the busiest shards that no `high` subscription needs, and leave a gap | Their readers must read that history later, once for each group. A store that is short of CPU gets more work |

**Scenario.** `scenarios/known/burst-delays-quiet-subscription.yaml`. No small test can show this, since it takes a link that is really full.
