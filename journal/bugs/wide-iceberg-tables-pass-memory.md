# Wide Iceberg tables took a process past its memory

**Found by** an independent model-run test of the Iceberg sink.

**How it showed.** Sixteen tables of 800 columns took 500 MiB of 256.

**Cause.** Windows and compactions were weighed as if a column cost nothing, and a compaction read 16 files whatever their size.

**Fix.** Both count 16 KiB a column. A compaction reads as many files as fit in an eighth of the sinks' pool, from 16 to 96 MiB. The same run peaks at 226 MiB, as Parquet files do.

**Cost.** In a small process rows are rewritten more often.

**Test.** `iceberg.TestFewerFilesAreReadSideBySideIfTheyAreWideOrLarge`.
