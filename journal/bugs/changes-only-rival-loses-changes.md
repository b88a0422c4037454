# A sink that takes only changes loses some to another cluster's that has stopped

**Found by** an independent model-run test of [the fix for a sink of another name](two-clusters-serve-one-copy.md). Before that fix the copy froze for good.

**To reproduce it**

1. In each of two clusters on one store, create a webhook with `--start now`, the same keys and the same receiver, under different names.
2. Write some of the keys, and wait until both have delivered them.
3. Delete the subscription that was created last, and at once delete the keys. The receiver keeps their rows.

**Cause.** The other sink gets its later epoch up to 10 s after the delete, or two minutes after a cluster falls silent. What it delivers meanwhile loses to the stopped sink's rows. The mend goes on from its own position, since it looks for [a position to go back to](aborted-move-cuts-replay.md) only under its own id.

**What was left**. No fix has been built. Two were weighed:

- To go back to where the other stopped is right. But the notes do not say whose keys they list, so this needs a new field in them, and a second subscription's position in the mend.
- To go back to the other's epoch needs no new field. But that may be days ago, and would send a snapshot to a sink that asked for none. It also misses a replay from before that epoch.

Keep the name, and pause the subscription in one cluster before it runs in another. Or seek the one that goes on with a snapshot.

**Closed** by [the ledger](../one-owner.md), which replaced the above. The second create is refused, or holds the first sink. When that is claimed back, it replays from where the other began.

**Test.** `catalog.TestASinkThatTakesOnlyChangesGoesBackToWhereItsRivalBegan`.
