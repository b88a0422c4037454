# A split batch could have a watermark past an import's start

**Found by** an independent model-run test of imports and restores, by reading.

**How it showed.** Only in a unit test. A batch that has shed changes ends between two checkpoints, and had a watermark at its end although the later one had none.

**Cause.** It went by the earlier checkpoint alone.

**Fix.** It has a watermark only if both do.

**Test.** `client.TestAShedBatchHasNoWatermarkIfAnImportMayHaveBegunBeforeItsEnd`.
