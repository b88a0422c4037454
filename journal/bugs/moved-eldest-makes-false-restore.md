# The upgrade of a cluster that had imported another's oldest subscription was taken for a restore

**Found by** an independent model-run test of [the fix for a second cluster's upgrade](second-cluster-taken-for-backup.md).

**How it showed.** Two clusters of `9d9df55` shared a store, and the first one's oldest subscription had been moved to the second. Both were upgraded. The second refilled every copy, and held up the store's collection for a day.

**Cause.** A catalog that had the other's oldest subscription was taken for its backup, and was asked only for the id, which an import keeps.

**Fix.** It must also have had that subscription since the same create or import. `9d9df55` never changes that time while the subscription exists.

**Test.** `catalog.TestAClusterThatHasImportedAnothersEldestIsNotTakenForItsBackup`.
