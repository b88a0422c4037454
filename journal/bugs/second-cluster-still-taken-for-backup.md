# A second cluster with a paused subscription was still taken for a backup

**Found by** an independent model-run test of [the fix for a second cluster's upgrade](second-cluster-taken-for-backup.md).

**How it showed.** Two clusters of `9d9df55` were upgraded in turn. The second had a paused subscription that was older than any of the first's, and refilled every copy.

**Cause.** A catalog was dated by its GC hold, which is its slowest position. So it looked like a backup from before the first one's oldest subscription.

**Fix.** The subscription that was last written, and its positions, date it too.

**Test.** `catalog.TestAnotherClusterIsToldFromABackupByItsLatestPosition`.
