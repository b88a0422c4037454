# A return to the etcd that had been left froze copies

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After a move to `--etcd`, the pullers were started on the old etcd again. The epoch fell, and a webhook's copy ignored every later change.

**Cause.** The old catalog had lost nothing. The later epochs were another catalog's.

**Fix.** The [witnesses](../witnesses.md) hear which copies each catalog has served, and under which epochs. A subscription that is behind is imported over itself, when a puller starts or it is resumed.

The first fix had a catalog record whose export it had imported, and the exported one took that for a restore. An independent model-run test of it showed that this was too little and too much.
It missed an export that `9d9df55` had saved, a subscription that was created afresh, and pullers that had kept running. And once a single subscription had moved to a second cluster, a restart in the first stopped its other pullers, refilled every copy and held up the store's collection for a day.
The fact is one about a copy, and had been recorded of a catalog.

[One case is left](two-clusters-serve-one-copy.md).

**Test.** `catalog.TestASubscriptionThatHasGoneOnElsewhereIsMendedOnceAndAlone`, and the others of `served_test.go`.
