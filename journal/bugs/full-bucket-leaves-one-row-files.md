# After a bucket had been full, the sink wrote one file for each row, and never caught up

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** MinIO's disk was full for 90 s, so it failed writes and served reads. From then on every file had one row, and the lag grew without end under `delivering`.

**Cause.** A file that failed four times, while reads worked, was taken to be too large. That lowered a ceiling which never rose, and each further try lowered it again.

**Fix.** The size is blamed only if a small write passes before each of four failures in a row. That is still a guess, which a bucket that is nearly full makes wrong. So it lapses with the first marker after ten minutes, where an answer of 413 stays.

**Cost.** Behind a proxy that resets large uploads, a sink that wants larger files finds the limit again every ten minutes, which takes a few failed tries.

**Test.** `files.TestFilesAreAsLargeAsBeforeOnceAFullBucketHasRoom`.

[One rule for every sink's sizes](../size-limits.md) has replaced this fix, and passes its tests.
