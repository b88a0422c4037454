# With `Batches`, a change of parts applied changes twice

**Found by** an independent model-run test of streams and holds.

**How it showed.** Two parts counted rows, each in a copy of its own, and became four. They counted 519 for 486. Every repeat was of a key that had stayed in its part.

**Cause.** A position of an earlier division was dropped in silence, and the stream began at the acknowledged one, which trails it by a second or more.

**Fix.** The stream still begins at the acknowledgement. Its plan says how far the given position covers the keys that stayed, and `Batches` drops those changes. The change already has the other keys cleared and scanned again.
The position is not used if no key stayed, or if a change since moved keys with no scan; see [the bug that remains](batches-repeat-after-parts-change-with-no-scan.md).
The change records whether it did. That was first inferred from its lists of keys, which misjudged a change that moves nothing, and edits that have been merged.

Two versions failed the lab's `changing-replica.yaml` first:

- Resuming the whole part from its position. A key that came from a slower part got its row again, but its changes between the two positions reached nobody.
- Having the merge skip the changes of the keys that stayed. `Opened` promises every change above its timestamp.

Keys that still owe a row [were left out](batches-repeat-unscanned-keys.md), since the row may be older than their changes. A restart within that replay was [a bug of its own](batches-repeat-after-restart-in-replay.md).

**Test.** `leg.TestKeysThatStayInTheirPartResumeFromItsStoredPosition`, `TestKeysThatChangePartsWithNoScanResumeFromTheAcknowledgement` and `client.TestBatchesDropWhatTheGivenPositionCovers`.
