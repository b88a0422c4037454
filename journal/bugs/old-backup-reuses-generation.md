# After a restore of an old backup of etcd, a seek reused a generation, and a consumer skipped its snapshot

**Found by** an independent test of the fixes to backups and upgrades, before they were released.

**How it showed.** A subscription was sought after the backup, whose history was gone when it was restored. The seek that the error advises made generation 2 again. A consumer's stored position was taken, and its acknowledgement paid off a snapshot that it never got.

**Cause.** Only an import made later numbers start from the clock. A subscription whose history is gone cannot be [imported over itself](etcd-restore-wrong-copy.md), and was only marked as failed.

**Fix.** A seek of a subscription whose epoch is from before the restore numbers its generation and sessions from the clock. That also covers one that had failed before the backup. Setting the time of an import when it fails was rejected, since that time also decides which exports replace it.

**Test.** `catalog.TestASeekAfterAnOldBackupOfEtcdReusesNoGenerationOrSession`.
