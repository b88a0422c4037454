# One part of a Kafka sink wrote over the gap that another had found

**Found by** an independent model-run test of the fix of [an unnoticed restore](restored-kafka-goes-unnoticed.md).

**How it showed** A sink of three parts was paused while Kafka was restored, and lost one row. One part stopped. After a second `resume` all three delivered, and the topic lacked that row, in 8 of 8 subscriptions.

**Cause** Only the leading part compared the ends of the tables' topics before it wrote. The others' batches took the partition past the end that was remembered, and a loss that a listing had found was not stored.

**Fix** Every part lists those ends before its first row. With several parts, a running one that finds a loss stores it, as it does when a batch lands in a gap. [A part that never stopped can still be first](running-part-hides-lost-records.md).

**Cost** A listing of offsets for each part at a list or a schema change. If one of several running parts sees a restore under way, it takes a snapshot and not a `resume` to go on.

**Test** `TestAPartThatDoesNotLeadStopsBeforeItWritesOverALoss` and `TestALossThatOnePartHasFoundOutlastsAnothersWrites`.
