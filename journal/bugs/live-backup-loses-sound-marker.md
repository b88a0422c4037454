# After a live backup was restored, a file sink deleted its only marker and stopped

**Found by** an independent model-run test of the fixes to the sinks. The intents of [another fix](bucket-restored-under-sink.md) had brought it, and no release has it.

**How it showed.** A folder was copied in the order of its names, while a reader deleted what it had loaded. The backup had old intents, and one newer marker with its files. The sink took that for one which had landed after the restore.

**Cause.** A marker with no intent had to have its predecessor.

**Fix.** Its own files are as good, if no older marker is left. They were written after the predecessor, so a backup that has them can lack that only by a reader's doing.

**Second fix.** That left a marker which has no files, or has lost them to the reader too, as a model's reading of the first fix showed. The evidence lay in another folder than the marker, and a live backup reads the two at different times.
Each intent now has a twin in its marker's folder, so one listing shows both. The intents at the top stay: only their age shows a restore, and a reader that follows `9d9df55`'s manual may delete the twins.
It costs one more write and delete for each marker, and no round trip. A restore can leave up to 32 empty twins that nobody removes.

Trusting any marker that the part has acknowledged, or passed, was rejected: a former owner's late marker lies below its successor's acknowledgements too.

**Test.** `files.TestAMarkerStaysThoughALiveBackupHasNeitherItsIntentNorItsPredecessor`, `TestAMarkerStaysThoughALiveBackupLacksItsFilesToo` and `TestOldIntentsGoWithTheirTwins`.
