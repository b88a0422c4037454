# A sink whose history was gone could not be moved

**Found by** an independent model-run test of the operator's tools.

**How it showed.** `update --sink` failed with "try a later time", although it takes no time and would have sent a snapshot.

**Cause.** A move always began at the acknowledged position.

**Fix.** If that has no history and the move has a snapshot, it begins now.

**Cost.** None.

**Test.** `catalog.TestAMoveFillsAReplicaThatBeganWithNoSnapshotThoughItsHistoryIsGone`.
