# A tombstone vouched for a copy that its sink had left before the delete

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A subscription was exported, and its sink removed. Another sink of the receiver cleared those keys. After a delete and an import no rows came, and the copy lacked them all under watermarks.

**Cause.** The import looked only for what other sinks had done [since the delete](tombstone-vouches-for-shared-place.md). What they do before it is mended by a rescan, which outdates the export, but a subscription with no sink gets none. Nor did one that was deleted while its rescan was still to come.

**Fix.** A tombstone says whether a sink kept its copy to the end, and only then vouches for a Kafka or webhook sink. One that `9d9df55` left does not say, which costs a refill.

**Test.** `catalog.TestATombstoneDoesNotVouchForACopyThatItsSinkNoLongerKept`.
