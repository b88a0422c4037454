# `import --current` drops a mend's refill if etcd is lost just as its consumer comes

**Found by** an independent model-run test of [the fix for a needless refill](idle-clusters-mend-voids-current.md), which widened it. It is [an earlier bug](current-ignores-refill-of-return.md) again, as a race.

**To reproduce it**

1. Move a consumer's subscription to a second cluster, let it read there, and pause it there.
2. Take an export in the first cluster, and resume the subscription. Start its consumer a few seconds later.
3. As soon as it gets its `Clear`, kill the puller and wipe its etcd.
4. Start the puller, import the export with `--current`, and resume. The copy keeps 1 or 2 of 30 rows, under watermarks.

It showed in four runs of five, and not with the loss 3 s later.

**Cause.** The [witnesses](../witnesses.md) heard of a mend only once a consumer had taken over under it, and up to 200 ms after that. The `Clear` does not wait for them.

**Fix.** That fix is undone, so they are told at the mend. Its needless refill is back.

**What was left**, by reading, if the consumer is there at the mend itself and the loss comes within 200 ms of that. It is a matter of timing, and no fix was tried. The `Clear` could wait until a witness has been told. After such a loss, leave out `--current`, or seek with a snapshot.

**Closed** by [the ledger](../one-owner.md), which replaced the above. No stream opens until the ledger has its stamp, so the export has stopped matching before the `Clear`. The operator's word no longer counts.

**Test.** `catalog.TestNothingIsServedUntilTheLedgerHasItsStamp`.
