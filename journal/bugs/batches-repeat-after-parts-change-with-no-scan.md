# After `change --parts --changes-only`, `Batches` repeats what was stored but not acknowledged

**Found by** reading, while [its sibling](batches-applied-twice-after-change-of-parts.md) was fixed.

**How it showed.** A consumer that stores its positions gets the changes since the last acknowledgement again. No row is lost or left wrong, but a sum counts those twice.

**Cause.** A key that changes parts with no scan must resume where its old part stopped. That is in the old part's stored position, which neither the cluster nor the new part has seen.

**What failed.** Resuming from the new part's own position would lose changes if the old part was behind it. Refusing the position would stop for good the consumers that write rows as upserts, which are right today.

The first of those was built: the stream began at the acknowledgement, and its plan had `Batches` drop every change up to the part's own position. The test below then showed no repeat.
But on real processes, when two parts became one and the other had been behind, the consumer lost 4 of 8 changes, under watermarks. Without that change it got them all. So it was taken out again.
Dropping the changes only of keys that stayed would be safe, if the edit listed those that moved. That was not built, since a sum would still be wrong.

No rule in the cluster or the client can do better. Take two histories in which the old part was sent a change and died before its acknowledgement: in one its commit went through, and in the other it did not. The cluster and the new part see the same in both, yet must drop the change in one and apply it in the other.
Draining the old parts before the change leaves that same gap. Waiting for each to come back with its position fails for a part that the change has removed. Only the consumers' database knows, so it would take a new option that reads every old part's position.

**Fix.** The plan says that keys moved with no scan, so `Batches` can stop in every part, also one that has no position. It goes on [with every former part's position](../whose-copy.md#changes-that-a-former-part-has-stored), or with leave to repeat.
[Keys that still owe their rows](batches-repeat-unscanned-keys.md) at a change of parts are cleared like those that move.

**Test.** `test.TestBatchesRepeatNothingAfterAChangeOfPartsWithNoScan` and `leg.TestKeysThatStayAndStillOweTheirRowsAreClearedLikeThoseThatMove`.
