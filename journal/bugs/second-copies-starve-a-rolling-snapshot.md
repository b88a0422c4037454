# Second copies took the CPU that a rolling snapshot's changes needed

**Found by** [a trace of full-size runs of `hot-range`](../hot-range-traced.md).

**How it showed.** The newcomer fell 8 to 20 s behind, and caught up only once a slow disk had made the pullers give their second copies up.

**Cause.** A whole second copy never gave way to bulk work for CPU. That suits pages, which wait at no cost. But changes that wait pile up on the disk, and are live work once the snapshot ends.

**Fix.** The copies go once such changes have lost 2.5 s at a gate that the CPU limits. At full size the newcomer then fell 5 to 12 s behind, in ten runs of eleven.

**Cost.** A puller that fails during such a snapshot has no second copy. That holds too if the changes only wait behind an earlier newcomer's pages.

**Tests.** `leg.TestOnlyARollingSnapshotWhoseChangesLoseGroundAtTheGateIsOutpaced` and `standby.TestItGivesWayToARollingSnapshotsChangesOnlyIfTheyLackProcessors`.
