# A shard on an unreachable node kept another shard's transaction from being pushed

**Found by** an independent model-run test of [the fix that pushes shard by shard](unpushable-transaction-stops-other-shard.md).

**How it showed.** A puller restarted while it could not reach one node. The changes of a shard on another node, which an open transaction held, stopped until the first was back.

**Cause.** Both shards were left to one repair, and nothing was pushed if any of its shards was behind for another reason than a lock.

**Fix.** Such a shard counts as one whose transaction does not yield, and is left to the next repair.

**Test.** `feed.TestAShardIsSettledBesideOneWhoseNodeIsAway`.
