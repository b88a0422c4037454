# After a loss of etcd, the files that a crash left unlisted stay for good

**Found by** an independent model-run test of the sinks' fixes.

**How it shows.** Kill a puller while its file sink has finished files that no marker lists. Lose etcd, leave the folder as it is, and import an export. Three writers later, the files are still there. Readers of the listed files are right, but one that deletes only what markers list never frees that space.

**Cause.** [A fix of lost data](forgotten-acks-hide-restore.md). Without its acknowledgements, the sink cannot tell an intact folder from one whose restore has brought a marker's files and not yet the marker. So it deletes nothing of an earlier session.

**What was tried.** A file was deleted if its writer had left an intent for the number before, and none for its own. That passed the test below, and 40 seeded orders of a restore.
It lost rows in the order of `TestABackupIsWholeAtItsRestoresEndThoughAcknowledgementsWereLost`, which brings a file before its intent. That folder is just what a crash leaves, and etcd knows no more, so any rule that deletes in one case does so in the other.
Waiting an hour would only make the loss rarer, since nothing tells the sink when a restore is over.

Keeping a floor in the ledger, beside each ceiling, was weighed later and not built. The doubt is about the one number after the last acknowledgement, so only the exact acknowledgement would settle it. That is a second write to PD's etcd for each marker, and is lost too if the catalog is in that etcd.

**To avoid it.** Once the sink delivers again and no restore is under way, delete the files that the marker of their number does not list.

**Test.** `files.TestACrashsUnlistedFilesGoThoughAcknowledgementsWereLost` is expected to fail.
