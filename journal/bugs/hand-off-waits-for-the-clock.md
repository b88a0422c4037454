# A hand-off in the stand-in waited for PD's clock

**Found by** an independent model-run check of the stand-in.

**How it showed.** A shard that changed leader while the store's time stood was refused for as long as reads kept coming.

**Cause.** Its outage ended at a time of the store's. An election in TiKV asks no such clock.

**Fix.** It also ends after the same span on the node's own clock. While the store's time runs, nothing changes.

**Test.** `node.TestAHandOffEndsWhileTheStoresClockStands`.
