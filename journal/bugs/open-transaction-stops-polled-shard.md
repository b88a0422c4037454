# One open transaction on an `r` key stopped all changes of its shard's `r` keys

**Found by** an independent model-run test of the feed.

**How it showed.** While one key was locked, twenty others were committed, and none arrived until the transaction ended.

**Cause.** A poll read only up to what it could resolve, which is the oldest lock's start.

**Fix.** Once a lock is half a second old, a poll reads up to its goal and logs those rows without resolving them, as a registration would. Later polls bring them again, and they are dropped as repeats.
It first scans for locks at the goal. Otherwise a one-phase commit that was in flight could arrive live in the middle of the catch-up, out of its order. If memory runs out the unresolved rows are left for later, since a key might lack its earlier changes.
At first each poll read all changes since the transaction began, [which failed in its turn](long-lock-stops-polled-shard-again.md).

**Test.** `feed.TestUnfedKeysAreResolvedShortOfTheirLocksWhileOtherChangesArrive`. It replaces a test that expected the later change to wait.
