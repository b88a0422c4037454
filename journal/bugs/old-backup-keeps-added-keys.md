# After a restore of an old backup of etcd, a copy kept the keys that were added since

**Found by** an independent test of the fixes to backups and upgrades, before they were released.

**How it showed.** Keys were added after the backup, whose history was gone when it was restored. The seek that the error advises cleared only the keys that the backup knew, so the copy kept the others for good.

**Cause.** Only [an import over itself](etcd-restore-wrong-copy.md) said that nobody knows which keys the copy has had, and that fails with no history.

**Fix.** This now holds for any subscription whose epoch is from before the restore. A seek, an import over it, and a create after its delete all take every key for a former one, so the stream begins with `Reassigned`.

**Test.** `catalog.TestAfterAnOldBackupOfEtcdACopyLosesTheKeysThatWereAddedSince`.
