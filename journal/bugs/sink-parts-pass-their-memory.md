# A sink's parts take more memory than is set aside for them

**Found by** an independent model-run test of the sinks, and then by measuring a first fix.

**How it showed** `serve --sinks=only --memory-limit=128MiB` accepts three parts. Writing a snapshot of 300 MB in rows of 1 KB as Parquet, it peaked at 164 to 176 MiB. With NDJSON it peaked at 107. Limits of 160, 192 and 256 MiB held.

**Cause** A part is given 32 MiB. Its stream may take 24, and a Parquet row group took 16 more.

**Fix** A row group ends at 4 MiB if its rows are of up to 128 KiB. It grows with its largest row, to the former 16 MiB at 512 KiB. A file ends once its groups' least and greatest values take 8 MiB, since those are held until then.
When those two sizes of row were 8 and 32 KiB, that run peaked at 111 MiB, and at 109, 112 and 142 with rows of 8, 16 and 40 KB.

**Cost** Files of small rows have four times as many row groups. With rows of 1 KB they were 0.1% larger. Rows of over 1 MB make files that are smaller than `file-size`. Readers' speed was not measured.

**What was tried**

- The number of parts is rounded up, which looked like the cause. But two parts still peaked at up to 158 MiB, and rounding down would leave a puller of 128 MiB with none.
- Groups of 4 MiB for all rows made large ones worse. The library keeps each group's least and greatest value whole until the file ends. For 200 MB in rows of 5 MB that compress well, those grew from 100 MB to 400.
- Turning the bounds off makes Spark skip every page. They cannot be cut short: the library's limit is only for the page index, and it shows a group's bounds only once the file has ended.

**Open**

- Rows of over 128 KiB still get groups of up to 16 MiB. With rows of 100 bytes, the run above peaked at 114 to 130 MiB. Three PostgreSQL parts were once seen at 134, which was not looked into.

**Tests** `files.TestARowGroupOfOrdinaryRowsFitsBesideAPartsOtherBuffers`, `TestLargeRowsGetFewRowGroups` and `TestAParquetFileOfLargeRowsFitsInAPartsMemory`. `TestARowGroupOfLargeRowsFitsBesideAPartsOtherBuffers` is expected to fail.
