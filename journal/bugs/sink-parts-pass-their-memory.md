# A sink's parts take more memory than is set aside for them

**Found by** an independent model-run test of the sinks, and then by measuring a first fix.

**How it showed** `serve --sinks=only --memory-limit=128MiB` accepts three parts. Writing a snapshot of 300 MB in rows of 1 KB as Parquet, it peaked at 164 to 176 MiB. With NDJSON it peaked at 107. Limits of 160, 192 and 256 MiB held.

**Cause** A part is given 32 MiB. Its stream may take 24, and a Parquet row group took 16 more.

**Fix** A row group ends at 4 MiB if its rows are of up to 8 KiB. It grows with its largest row, to the former 16 MiB at 32 KiB. That run now peaks at 111 MiB, and at 109 and 112 with rows of 8 and 16 KB.

**Cost** Files of small rows have four times as many row groups. With rows of 1 KB they were 0.1% larger. Readers' speed was not measured.

**What was tried**

- The number of parts is rounded up, which looked like the cause. But two parts still peaked at up to 158 MiB, and rounding down would leave a puller of 128 MiB with none.
- Groups of 4 MiB for all rows made large ones worse. The library keeps each group's least and greatest value whole until the file ends. For 200 MB in rows of 5 MB that compress well, those grew from 100 MB to 400.
- Turning the bounds off makes Spark skip every page. Cutting them short was not tried, for lack of time.

**Open**

- With rows of 40 KB, the run above peaks at 142 MiB, and with rows of 100 bytes at 114 to 130. Three PostgreSQL parts were once seen at 134, which was not looked into.
- Those least and greatest values count toward neither `file-size` nor memory. A writer that had taken 200 MB in rows of 1 MB that compress well kept 25 MB of them, in a file that was a seventh full. That can matter at any limit. A smaller `file-size` bounds it.

**Tests** `files.TestARowGroupOfOrdinaryRowsFitsBesideAPartsOtherBuffers` and `files.TestLargeRowsGetFewRowGroups`. `files.TestAParquetFileOfLargeRowsFitsInAPartsMemory` is expected to fail.
