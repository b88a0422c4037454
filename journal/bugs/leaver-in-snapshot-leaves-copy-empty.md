# A sink that was deleted in a rolling snapshot left a shared copy nearly empty

**Found by** an independent model-run test of [the hand-over of a leaving sink's keys](revived-sink-freezes-successor.md).

**How it showed.** Two sinks gave one webhook the same keys. One had cleared them and was sending them again when it was deleted. The other had had an unrelated change meanwhile, and scanned nothing. The copy kept 11 of 60 rows.

**Cause.** A leaver counted as overtaken once its position had passed the other's epoch. A rolling snapshot's position moves while rows are still owed.

**Fix.** It must also owe no rows.

**Test.** `catalog.TestASinkThatLeavesInARollingSnapshotHandsOverThoughItsPositionHasPassedTheHeirsEpoch`.
