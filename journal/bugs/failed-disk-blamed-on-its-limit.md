# A sink blamed `--disk-limit` for a disk that had failed

**Found by** a model's reading of the sinks.

**How it showed.** It was not played. A file or PostgreSQL sink whose `--data-dir` hung or could not be written would advise a larger `--disk-limit`, which cannot help.

**Cause.** `Batches` splits a batch after any error of its disk, and did not say which.

**Fix.** The batch carries the error, and the status names it unless it is the limit.

**Tests.** `client.TestADiskThatFailsSplitsABatchAsAFullOneDoes` and `sink.TestOnlyAFullDiskIsBlamedOnItsLimit`.
