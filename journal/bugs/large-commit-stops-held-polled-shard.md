# One large commit beside an open transaction stopped a polled shard's changes

**Found by** an independent model-run test of open transactions on keys that begin with `r`.

**How it showed.** A transaction stayed open, and another committed 20 MB in the same shard, at a puller of 256 MiB. No later change of that shard arrived until the open one ended.

**Cause.** A poll that lacks memory leaves its latest changes to the next, and declared a gap only in what was resolved. The lock kept the large commit unresolved, so every poll stopped short of it, and no repair began.

**Fix.** A poll gives up its earliest commit last. If it has then got no further than the one before, it declares a gap up to the time that it aimed at. The readers' repairs push the open transaction, and read that from the store.
A transaction that [cannot be pushed](restart-stops-held-shards-changes.md) keeps them waiting, as after any gap.

**Tests.** `feed.TestACommitThatNoPollCanHoldBesideALockLeavesAGap` and `TestManyCommitsBesideALockTakeSeveralPollsAndLeaveNoGap`.
