# After a loss of etcd, the files that a crash left unlisted stay for good

**Found by** an independent model-run test of the sinks' fixes.

**How it shows.** Kill a puller while its file sink has finished files that no marker lists. Lose etcd, leave the folder as it is, and import an export. Three writers later, the files are still there. Readers of the listed files are right, but one that deletes only what markers list never frees that space.

**Cause.** [A fix of lost data](forgotten-acks-hide-restore.md). Without its acknowledgements, the sink cannot tell an intact folder from one whose restore has brought a marker's files and not yet the marker. So it deletes nothing of an earlier session.

**What was tried.** A file was deleted if its writer had left an intent for the number before, and none for its own. That passed the test below, and 40 seeded orders of a restore.
It lost rows in the order of `TestABackupIsWholeAtItsRestoresEndThoughAcknowledgementsWereLost`, which brings a file before its intent. That folder is just what a crash leaves, and etcd knows no more, so any rule that deletes in one case does so in the other.
Waiting an hour would only make the loss rarer, since nothing tells the sink when a restore is over.

Keeping a floor in the ledger, beside each ceiling, was weighed later and not built. The doubt is about the one number after the last acknowledgement, so only the exact acknowledgement would settle it. That is a second write to PD's etcd for each marker, and is lost too if the catalog is in that etcd.

**Why no rule can do it.** `files.TestACrashAndALateMarkerLeaveJustWhatARestoreUnderWayMay` shows that the crashed folder is, byte for byte, a part of a later backup. So any rule needs a sign from outside those bytes. Three more were weighed, and none built:

| Sign | Why it is unsafe |
|---|---|
| The files' times of creation, which no restore keeps | A restore that copies only what is missing leaves the file as old as a crash would, with its marker still to come |
| A token that a writer leaves before its files, and removes after its marker | A backup has both token and marker if it is taken between the two, or copies them at different times. It would make the loss rare, for two more requests a marker |
| That a reader has deleted the marker of that number, as it may only after the restore | A restore that first empties the folder removes that marker too |

**To avoid it.** Once the sink delivers again and no restore is under way, delete the files that the marker of their number does not list.

**Test.** `files.TestACrashsUnlistedFilesGoThoughAcknowledgementsWereLost` is expected to fail.
