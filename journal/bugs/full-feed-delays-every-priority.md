# When the feed itself does not fit, quiet subscriptions lag unless they are `high`

**Found by** an independent model-run test of bursts.

**How it showed.** For 8 s one table was written at five times what the pullers' links carry. A `high` subscription to other, quiet shards lagged by 34 to 57 s. No row was wrong, and both caught up by themselves.

**Cause.** A node sent all of a puller's shards on one stream, in order. So a quiet shard's rows and resolved timestamps waited behind the busy ones' backlog, at the node.
[Priorities](../those-behind.md#priorities) order what a puller sends, which helps only while it can still receive everything.

**Tried: starting over with the `high` shards.** Behind a full link, a stream that was a second late and had both kinds of shard was ended. The node then drops its queue, and shards register again by rank.
In one run of each, side by side, the quiet subscription's lag p99 fell from 48 s to 12.8 s, and the busy one's stayed at 100 s. But each puller ended five to ten streams, and the first registrations of each took 2 s on that link.
It cannot reach 5 s, and would end streams without pause where the link is too small for good. It was dropped, and is kept in the commit "End a late stream behind a full link".

**Fix, for `high`.** The shards of `high` subscriptions have a second stream to each node, on a connection of its own. In one run of `scenarios/overload/high-beside-a-full-feed.yaml` the quiet subscription's lag p99 was 1.16 s.
Tests: `TestSimulationOfTwoStreams`, and the others in `internal/capture/feed/high_test.go`.

**Cost.** One more connection to each node that leads such a shard. A change of priority registers the subscription's shards again, [a few at a time](high-subscription-stalls-all-others.md). Both streams share the node's memory for feeds.

**Open.** Subscriptions of the other priorities still share a stream, and lag together. A puller could stop following the busiest shards and leave a gap, but their readers must then read that history later, from a store that may be short of CPU. That was not built.

**Scenario.** `scenarios/known/burst-delays-quiet-subscription.yaml`. No small test can show this, since it takes a link that is really full.
