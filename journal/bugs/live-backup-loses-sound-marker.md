# After a live backup was restored, a file sink deleted its only marker and stopped

**Found by** an independent model-run test of the fixes to the sinks. The intents of [another fix](bucket-restored-under-sink.md) had brought it, and no release has it.

**How it showed.** A folder was copied in the order of its names, while a reader deleted what it had loaded. The backup had old intents, and one newer marker with its files. The sink took that for one which had landed after the restore.

**Cause.** A marker with no intent had to have its predecessor.

**Fix.** Its own files are as good, if no older marker is left. They were written after the predecessor, so a backup that has them can lack that only by a reader's doing.
A marker that has no files, or has lost them to the reader too, cannot be told from a late one. The sink then still stops, and asks for a snapshot.

**Test.** `files.TestAMarkerStaysThoughALiveBackupHasNeitherItsIntentNorItsPredecessor`.
