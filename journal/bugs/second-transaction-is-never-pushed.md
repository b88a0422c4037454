# A long transaction that followed another in its shard was never pushed

**Found by** an independent model-run test of [the fix that pushes transactions](restart-stops-held-shards-changes.md).

**How it showed.** A transaction began within 5.5 s of an earlier one in the same shard. After keys were added, or a consumer came back from beyond the log, that shard's other changes stopped until it committed.

**Cause.** Only shards that had caught up behind their lock were pushed. This one still fitted the first transaction's group, so it was never registered again.

**Fix.** A shard that is in any transaction's group is pushed too.

**Test.** `feed.TestAShardIsSettledBehindATransactionThatBeganAfterItsRegistration`.
