# A consumer that stopped reading kept the memory of all reads

**Found by** an independent model-run test of the core.

**How it showed.** One snapshot of 2.2 MB rows whose consumer stopped, or 21 of 1 KB rows, ended all reading of the store on a puller of 128 MiB. An established stream could not mend a gap. Eleven did it at the default limit.

**Cause.** As in [paused-snapshot-blocks-all](paused-snapshot-blocks-all.md). Here the goroutine that held the batch was blocked inside a send, where nothing could reach it. A low `--scan-rate` held a batch in the same way.

**Fix.** A message of pages is sent by a goroutine that holds nothing else, so the leg can drop the rest and end its job. See [nothing shared waits for one consumer](../shared-resources.md).

**Test.** `leg.TestStreamsThatStandStillHoldUpNoOther` and `TestAScanRateHoldsUpNoOtherSnapshot`.
