# Relayed rows waited for memory that they did not need

**Found by** reading the code, in a model-run test under load.

**How it showed.** Only in a test. Two pullers that relay snapshots for each other could each fill their memory with pages that waited for the other's relay.

**Cause.** A relay asks the read gate only for its share of the link, but stood in line behind reads that lacked memory.

**Fix.** A request for no memory passes one that lacks it, at the gate's rate and in the usual order.

**Test.** `queue.TestWhatMayPassATaskThatLacksMemory`.
