# When the feed itself does not fit, every subscription lags

**Found by** an independent model-run test of bursts.

**How it showed.** For 8 s one table was written at five times what the pullers' links carry. A subscription to other, quiet shards lagged by 34 to 57 s. No row was wrong, and both caught up by themselves.

**Cause.** A node sends all of a puller's shards on one stream, in order. So a quiet shard's rows and resolved timestamps wait behind the busy ones' backlog, at the node.
[Priorities](../those-behind.md#priorities) order what a puller sends, which helps only while it can still receive everything.

**Tried: starting over with the `high` shards.** Behind a full link, a stream that was a second late and had both kinds of shard was ended. The node then drops its queue, and shards register again by rank.
In one run of each, side by side, the quiet subscription's lag p99 fell from 48 s to 12.8 s, and the busy one's stayed at 100 s. But each puller ended five to ten streams, and the first registrations of each took 2 s on that link.
It cannot reach 5 s, and would end streams without pause where the link is too small for good. It was dropped, and is kept in the commit "End a late stream behind a full link".

**Open.** Neither of these was built. The first is the one to try:

| Option | Cost |
|---|---|
| A second stream to each node, for the shards of `high` subscriptions | A change of priority registers shards again. Both streams share the node's quota, which the late one fills |
| Stop following the busiest shards that no `high` subscription needs, and leave a gap | Their readers must read that history later, once for each group. A store that is short of CPU gets more work |

The first was read through once. A shard's node names the mutex that guards it, its clock and its share of the quota, at about 35 places in the feed, and each would have to name a stream instead. Ranks also come only after the first registrations.

**Scenario.** `scenarios/known/burst-delays-quiet-subscription.yaml`. No small test can show this, since it takes a link that is really full.
