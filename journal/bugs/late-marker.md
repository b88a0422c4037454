# A former owner's late marker landed once its rival had been deleted

**Found by** an independent model-run test of the sinks' restores and imports.

**How it showed.** A proxy held a marker's PUT while the successor went on and a reader deleted old markers. The PUT then succeeded, and left a marker below a gap that listed a missing file.

**Cause.** The only fence was that the name was taken.

**Fix.** S3 can make a write depend only on its own key, so nothing can refuse that request. The marker is removed instead, from both sides. Its writer withdraws it on waking, even if the reply was lost.
And the successor, whose first number is the only one that a former owner can still write, looks there with each marker that it adds.

A reader can see the marker until then. Its rows are repeats, which the readers' rule allows for.

The first rerun of the reproduction seemed to hang. That was the minute for which a successor waits when the only other puller is frozen, as it did before.

**Open.** The marker stays if its writer is dead, and the successor has been replaced as well before the request lands. A third writer could tell it from an old marker whose files a reader has deleted only by a list of all takeovers. `TestALateMarkerDoesNotOutlastItsWriterAndItsSuccessor` is expected to fail.

**Test.** `files.TestALateMarkerDoesNotStayWhereAReaderHasDeletedItsRival`.

The first reproduction allowed 60 s for a wait that the manual gives as a minute. An independent check found it wrong; with 90 s it shows the bug on `9d9df55`, and not after the fix.
