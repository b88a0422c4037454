# A full or read-only `--data-dir` stopped a file sink for good

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A sink that was 20 s behind failed with "no space left on device" at every try.

**Cause.** Changes that wait for their watermark go ahead to the destination when the disk's limit is reached, but any other failure of the disk was final.

**Fix.** They go ahead on any failure to spill.

A sink to S3 also gathers every file under `--data-dir`. With that directory read-only, one stopped at its next row although it was not behind. What the disk does not take of a file now stays in memory, and the file ends once that is 1 MiB. In Parquet it can be a whole row group, of up to 16 MiB.

**Test.** `client.TestADiskThatFailsSplitsABatchAsAFullOneDoes`, `files.TestFilesReachABucketThoughTheDataDiskFails` and `TestAFileIsWholeThoughTheDataDiskFailsInItsMiddle`.
