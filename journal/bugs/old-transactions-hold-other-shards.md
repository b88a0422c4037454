# Transactions that work for a while before they commit delay other shards' subscriptions

**Found by** an independent model-run test of the feed.

**How it showed.** With no fault, one shard got 50 transactions a second, each of which worked for 20 s and then prewrote and committed within 50 ms. On `9d9df55` a subscription of other shards lagged over 5 s for 47% of the time, and up to 19 s. If the same transactions took their locks first, it never passed 1.2 s. No row was wrong.

**Cause.** A lock holds its [group](../long-transactions.md) at the transaction's start, but `examineLocksLocked` judges a shard by how long ago its locks came. Here every round meets a lock with an old start, and no lock is ever a second old. So the shard stays in the shared group, but for the odd lock that spans a sweep.

**Fix.** A shard is also held if transactions of a second or more have kept committing in it for a round and a half, and it has been resolved past none of them. It then gets a group of its own, and keeps that through errors while such commits go on.

Two simpler rules were dropped on paper. A prewrite's age needs a clock: by the store's, every lock on a stream that is behind looks old, and by the stream's, none does when all of a node's shards are in the held batch. A commit carries both of its timestamps.
And one slow commit is not enough, since after an outage of placement every transaction that was in flight is slow, and thousands of shards would move at once.

[Rollbacks count too](rolled-back-transactions-hold-other-shards.md).

**Test.** `feed.TestOldTransactionsWithBriefLocksHoldNoOtherShard`, and `feed.TestTransactionsThatAnOutageDelayedMoveNoShard` for the other side.
