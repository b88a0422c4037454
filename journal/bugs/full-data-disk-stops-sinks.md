# A full or read-only `--data-dir` stopped a file sink for good

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A sink that was 20 s behind failed with "no space left on device" at every try.

**Cause.** Changes that wait for their watermark go ahead to the destination when the disk's limit is reached, but any other failure of the disk was final.

**Fix.** They go ahead on any failure to spill.

**Open.** A sink to S3 gathers every file under `--data-dir`, outside `--disk-limit`. With that directory read-only, one stopped at its next row although it was not behind. Nothing has been tried. Left to try: gather a small file in memory when the disk fails.

**Test.** `client.TestADiskThatFailsSplitsABatchAsAFullOneDoes`. For S3, `files.TestAFileForABucketIsBegunThoughTheDataDiskFails` is expected to fail.
