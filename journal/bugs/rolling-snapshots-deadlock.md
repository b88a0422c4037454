# Thirty rolling snapshots deadlocked, with no fault

**Found by** an independent model-run test of the core.

**How it showed.** On a puller of 128 MiB, 30 rolling snapshots of 16,000 busy rows and one of 5 MB all stopped within 40 s, waiting for memory that nothing would free.

**Cause.** The keys that a rolling snapshot remembers took their memory from the read gate with no joint bound, and kept it until the scan ended. They came to hold over half, and the large row waited for half to be free.

**Fix.** All overlays together may have a quarter. One that cannot grow gives up its room with its keys: if each kept less than it needs, every page would be overtaken. While one lacks memory, the others give up what they have to spare, and those that wait for a consumer give up all. The last eighth is for small overlays. The buffers of refills had the same fault, since each kept the share that it began with, and now have a joint bound too.

Overlays no longer need the gate to have room. That ends a loop which had only been suspected: while a row larger than the gate was on its way, its own overlay could not grow, so the page was overtaken and read again.

The cost is that many busy rolling snapshots on a small puller have more of their pages read twice.

**Test.** `leg.TestManyRollingSnapshotsAllEnd`, `TestARollingSnapshotThatStandsStillGivesUpItsOverlay` and `TestARowLargerThanTheGateLeavesItsOverlayRoom`.
