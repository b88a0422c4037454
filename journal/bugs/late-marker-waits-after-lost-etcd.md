# After etcd is lost and a place restored, a late marker holds the sink until it is deleted

**Found by** an independent model-run test of the sinks' fixes.

**How it shows.** Delay the PUT of a marker, and lose the cluster. Restore the bucket from a backup, let the PUT land, and import an export into a new etcd. The sink retries with "lacks its files or its predecessor", and names the marker. Nothing is lost.

**Cause.** [A fix of lost data](forgotten-acks-hide-restore.md). With its acknowledgements forgotten, any number up to the ceiling may be the backup's. The late marker looks just like one that a restore has brought ahead of its files.

**What was tried.** No change. Removing such a marker is what lost rows, and nothing tells the sink when a restore is over.

**To avoid it.** Once the restore is over, delete the marker. The sink then goes on by itself.

**Test.** `files.TestALateMarkerAboveARestoredChainGoesThoughAcknowledgementsWereLost` is expected to fail. It also checks that remedy.
