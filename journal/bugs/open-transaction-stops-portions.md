# One open transaction stopped a busy rolling snapshot of other shards

**Found by** an independent model-run test of the fixes to delivery. It was never released.

**How it showed.** On a puller of 128 MiB the rows stopped with 34 of 40 shards begun, for as long as a transaction stayed open in the first. The status said that no shard was being scanned or queued.

**Cause.** [Portions](busy-rolling-snapshot-never-ends.md) were taken strictly in turn, and one with a held shard never ended.

**Fix.** While other keys await their turn, a portion passes over its held ones, which come last. It does so only if some other key is ready. Otherwise a leg whose changes are all late would pass over each portion in turn, and read none.

**Test.** `leg.TestARollingSnapshotInPortionsGoesOnBesideAnOpenTransaction`.
