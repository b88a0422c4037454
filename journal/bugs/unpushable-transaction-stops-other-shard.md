# One transaction that could not be pushed stopped the other held shards too

**Found by** an independent model-run test of [the fix that pushes transactions](restart-stops-held-shards-changes.md).

**How it showed.** After a restart, a lock whose primary key was not written yet stopped the changes of another shard, which another transaction held.

**Cause.** A repair's shards were settled all together, or not at all.

**Fix.** The repair takes those whose transactions have yielded, and leaves the rest to the next.

**Test.** `feed.TestAShardIsSettledBesideOneWhoseLockDoesNotYield`.
