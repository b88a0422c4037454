# A former owner's late marker landed once its rival had been deleted

**Found by** an independent model-run test of the sinks' restores and imports.

**How it showed.** A proxy held a marker's PUT while the successor went on and a reader deleted old markers. The PUT then succeeded, and left a marker below a gap that listed a missing file.

**Cause.** The only fence was that the name was taken.

**Fix.** S3 can make a write depend only on its own key, so nothing can refuse that request. The marker is removed instead, from both sides. Its writer withdraws it on waking, even if the reply was lost.
And the successor, whose first number is the only one that a former owner can still write, looks there with each marker that it adds.

A reader can see the marker until then. Its rows are repeats, which the readers' rule allows for.

The first rerun of the reproduction seemed to hang. That was the minute for which a successor waits when the only other puller is frozen, as it did before.

**Second fix.** The marker still stayed if its writer was dead, and the successor had been replaced as well before the request landed. So each marker now lists the `takeovers` of the last hour, at most 100: each writer's first number, and its session.
Every writer looks at all of those numbers with each marker, and removes one of an older session. S3 refuses a request's signature after 15 minutes. It costs one read for each marker and takeover.

Two ways were rejected. Removing whatever lies below a gap could remove a sound marker, since the released manual lets readers delete in any order. A multipart upload, which a successor could abort, needs rights that users have not given.

**Test.** `files.TestALateMarkerDoesNotStayWhereAReaderHasDeletedItsRival` and `TestALateMarkerDoesNotOutlastItsWriterAndItsSuccessor`.

**The reproduction.** The first one froze the only puller, and allowed 60 s for a wait that the manual gives as a minute. The successor took 60.4 s both on `9d9df55` and after the fix, so it could run on neither.
With every limit unchanged, this shows the bug on `9d9df55`, and holds after the fix:

```diff
-kill -STOP "$first"; puller --sink-secrets secrets
+puller --sink-secrets secrets; sleep 2; kill -STOP "$first"
```
