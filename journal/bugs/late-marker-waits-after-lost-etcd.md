# After etcd is lost and a place restored, a late marker holds the sink until it is deleted

**Found by** an independent model-run test of the sinks' fixes.

**How it shows.** Delay the PUT of a marker, and lose the cluster. Restore the bucket from a backup, let the PUT land, and import an export into a new etcd. The sink retries with "lacks its files or its predecessor", and names the marker. Nothing is lost.

**Cause.** [A fix of lost data](forgotten-acks-hide-restore.md). With its acknowledgements forgotten, any number up to the ceiling may be the backup's. The late marker looks just like one that a restore has brought ahead of its files.

**What was tried.** Removing such a marker is what lost rows. So it was set aside under another name, and put back at a later flush if its files had come. That passed the test below, and 40 seeded orders of a restore.
It failed `TestABackupIsWholeAtItsRestoresEndThoughAcknowledgementsWereLost`. At the restore's end an empty marker stood in the place of the backup's, and a reader who then passed that number would miss its rows. If the sink is paused or moved, it stays there.
The wait loses nothing, so it was kept.

[A floor in the ledger](unlisted-files-outlast-lost-etcd.md) would not help either. It shows only that the folder is behind, as it also is in the midst of a restore.

**Why no rule can do it.** `files.TestACrashAndALateMarkerLeaveJustWhatARestoreUnderWayMay` shows that this folder too is a part of a later backup. To go on, the sink must leave readers something under the marker's number. If the marker is late, its files never come, so it must be replaced. If it is the backup's, the restore will not bring it again, so it must stay.
Writing its changes again under later numbers fails once the backup's next marker lands, since a reader then gets later changes before them. The object's time tells only that a marker is not late: a PUT can land for 15 minutes, and so can a restored copy of it.

**To avoid it.** Once the restore is over, delete the marker. The sink then goes on by itself.

**Test.** `files.TestALateMarkerAboveARestoredChainGoesThoughAcknowledgementsWereLost` is expected to fail. It also checks that remedy.
