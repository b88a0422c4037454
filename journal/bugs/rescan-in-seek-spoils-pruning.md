# A rescan just after a seek left no marker from which to read

**Found by** an independent model-run test of the files' readers.

**How it showed.** A paused file sink was sought with a snapshot, and one table was rescanned. Once the older files were deleted, as the manual allows, readers failed with "marker 1 of part 0 is missing". No row was lost.

**Cause.** A rescan's clear waits until the stream has come to its time, so its keys were left out of the snapshot's clear. No marker then had `clears_all`.

**Fix.** A snapshot that has not begun clears all its keys. The rescan's own clear still follows.

**Cost.** Those keys are cleared twice.

**Test.** `catalog.TestARescanLeavesTheFirstClearOfASnapshotWhole`.

The first fix went by `Snapshot`, which a rescan alone also sets. That cleared early where no snapshot was owed, and batches repeated changes. `TestBatchesRepeatNothingIfARescanFollowsAChangeOfParts` showed it.
