# A hand-over never completes while a transaction is open that locked its key late

**Found by** an independent model-run test of the feed.

**How it showed.** A transaction worked for 5 s, locked a key, and stayed open. On `9d9df55` the slice's owner then took its full 30 s to exit after SIGTERM, in two runs of two, against about 1 s if the lock was taken at once. By reading, a puller that joins or returns does not get that slice either.

**Cause.** A late lock does not lower the owner's resolved timestamp, which stays at about the prewrite. The successor's new registration is resolved only to the transaction's start. `survey.abreast` wants the two within 2 s.

**Open.** No fix has been tried. Left to try: for a shard that has caught up, tell the coordinator and `Probe` the higher of its start and its resolved timestamp. [The same symptom on `r` keys](hand-over-waits-for-lock-on-r-key.md) had another cause, and is fixed.

**Test.** Two halves, each expected to fail: `feed.TestALateLockLeavesAnOwnerAndItsSuccessorEquallyFar` shows the two timestamps, and `cluster.TestASuccessorIsAbreastThoughALateLockHoldsItFurtherBack` what the coordinator makes of them. A fix needs to turn only one, and should remove the other.
