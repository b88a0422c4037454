# After one timeout, Parquet files stayed tiny for good

**Found by** an independent model-run test of the file and PostgreSQL sinks.

**How it showed.** After a hang of 16 s no file had more than 14 rows, and the lag grew without end.

**Cause.** Files were ended by their size before compression, and that limit grew to at most twice their size after it.

**Fix.** The limit follows the same estimate by which files are ended. Only the timeout uses the real size.

**Test.** `files.TestCompressedFilesGrowBackAfterATimeout`.
