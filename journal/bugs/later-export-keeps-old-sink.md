# After a restore of etcd, a later export did not bring back a pause or a sink's removal

**Found by** an independent test of the fixes to backups and upgrades, before they were released.

**How it showed.** After etcd's backup, a sink was removed and another subscription paused. etcd was restored, and a later export imported with success. The sink was back, and the other ran.

**Cause.** An import told which state was later by the epoch, which a pause, a scan rate, a sink's URI and a passed key do not raise.

**Fix.** Those now store their time, which exports carry, and it orders the states of one epoch. A time for the whole export was rejected: nobody knows the backup's, and it would replace subscriptions that do not differ.
The time is the puller's own, so that a pause needs no store. It only rises, so clocks that differ matter only between a setting made before a restore and one made after it. Earlier pullers store no such time.

**Test.** `catalog.TestAnExportReplacesARestoredStateThatDiffersOnlyInItsSettings`.
