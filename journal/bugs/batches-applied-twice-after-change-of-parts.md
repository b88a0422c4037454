# With `Batches`, a change of parts applied changes twice

**Found by** an independent model-run test of streams and holds.

**How it showed.** Two parts counted rows, each in a copy of its own, and became four. They counted 519 for 486. Every repeat was of a key that had stayed in its part.

**Cause.** A position of an earlier division was dropped in silence, and the stream began at the acknowledged one, which trails it by a second or more.

**Fix.** The position is used. It is exact for the keys that stayed, and the change already has the others cleared and scanned again, as it would for any position from before it.
It is still dropped if no key stayed, or if a change since moved keys with no scan; see [the bug that remains](batches-repeat-after-parts-change-with-no-scan.md).
The change records whether it did. That was first inferred from its lists of keys, which misjudged a change that moves nothing, and edits that have been merged.

Dropping the repeats in `Batches` was rejected. If the acknowledged position still owes snapshot rows, those come again as of the start, and the changes that should follow them would be dropped.

**Test.** `leg.TestKeysThatStayInTheirPartResumeFromItsStoredPosition` and `TestKeysThatChangePartsWithNoScanResumeFromTheAcknowledgement`.
