# Long transactions that roll back still delayed other shards' subscriptions

**Found by** an independent model-run test of the fixes to the feed.

**How it showed.** As in [its sibling](old-transactions-hold-other-shards.md): lag was over 5 s for 55 to 87% of the time, and up to 21 s.

**Cause.** That fix measured a transaction from its start to its commit, and a rollback has no timestamp. I had taken a steady stream of them for too rare to matter.

**Fix.** A rollback counts as of the latest timestamp that its node's stream has brought.

**Test.** `feed.TestOldTransactionsWithBriefLocksHoldNoOtherShard`.
