# The upgrade of a second cluster on one store was taken for a restore

**Found by** an independent model-run test of [the witnesses](../witnesses.md).

**How it showed.** Two clusters of `9d9df55` were upgraded in turn. The second refilled every copy, and held up the store's collection for a day.

**Cause.** Its catalog had no id yet, just as a backup of the first from before the upgrade would.

**Fix.** An upgrade records the subscription that the catalog has had for longest. A catalog whose positions are later than that one's creation, and that lacks it, is no backup of this one.
A first try compared the revisions at which the catalogs were made, which are equal in two fresh etcds.
The second [dated a catalog by its GC hold alone](second-cluster-still-taken-for-backup.md).

**Test.** `catalog.TestAnotherClusterOfAnEarlierReleaseIsNotTakenForABackup`.
