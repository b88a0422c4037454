# Pausing one snapshot froze every other, and a standing watermark

**Found by** an independent model-run test under load.

**How it showed.** A snapshot of 1 MB rows in 16 parts was paused on a puller of 256 MiB. A snapshot of 1,000 small rows then got none, and a standing subscription that needed one read of the store was 47 s behind, on an idle puller. Rows of 6 MB did the same at the default limit.

**Cause.** Each paused leg read on until it had a batch, and then kept it, charged to the read gate. A batch is at least one row, so 128 legs filled the gate. The gate then served nothing while the request in turn lacked memory, not even a repair that would have fitted.

**Fix.** A batch is taken back from a leg that waits for its consumer, a paused leg starts no read, and repairs have a reserve. [Nothing shared waits for one consumer](../shared-resources.md) has the design and its cost.

**Test.** `leg.TestStreamsThatStandStillHoldUpNoOther` and `queue.TestWhatMayPassATaskThatLacksMemory`.
