# Transactions that work for a while before they commit delay other shards' subscriptions

**Found by** an independent model-run test of the feed.

**How it showed.** With no fault, one shard got 50 transactions a second, each of which worked for 20 s and then prewrote and committed within 50 ms. On `9d9df55` a subscription of other shards lagged over 5 s for 47% of the time, and up to 19 s. If the same transactions took their locks first, it never passed 1.2 s. No row was wrong.

**Cause.** A lock holds its [group](../long-transactions.md) at the transaction's start, but `examineLocksLocked` judges a shard by how long ago its locks came. Here every round meets a lock with an old start, and no lock is ever a second old. So the shard stays in the shared group, but for the odd lock that spans a sweep.

**Open.** No fix has been tried. Left to try: move a shard once its locks have held two rounds in a row, whichever locks those were, and keep it apart until some seconds have met no old lock there. Each move is a registration, so the five seconds between those must still hold.

**Test.** `feed.TestOldTransactionsWithBriefLocksHoldNoOtherShard`, expected to fail. Its first half shows that one lasting lock of the same age holds no neighbour.
