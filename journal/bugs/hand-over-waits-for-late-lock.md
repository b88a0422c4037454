# A hand-over never completes while a transaction is open that locked its key late

**Found by** an independent model-run test of the feed.

**How it showed.** A transaction worked for 5 s, locked a key, and stayed open. On `9d9df55` the slice's owner then took its full 30 s to exit after SIGTERM, in two runs of two, against about 1 s if the lock was taken at once. By reading, a puller that joins or returns does not get that slice either.

**Cause.** A late lock does not lower the owner's resolved timestamp, which stays at about the prewrite. The successor's new registration is resolved only to the transaction's start. `survey.abreast` wants the two within 2 s.

**Fix.** Resolved timestamps were the wrong thing to compare. A shard that catches up behind a lock has every change that was made before it was registered, so the successor now reports that time too, to the coordinator and in `Probe`. It is compared with the owner's resolved timestamp.

Using it on both sides would have brought the bug back whenever the owner registered the shard again later. Using the shard's start, the first idea, fails if a slow reader made the successor start before the transaction.

**Test.** `feed.TestALateLockLeavesAnOwnerAndItsSuccessorEquallyFar` and `cluster.TestASuccessorIsAbreastThoughALateLockHoldsItFurtherBack`.
