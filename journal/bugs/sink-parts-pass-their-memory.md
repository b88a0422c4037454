# A sink's parts take more memory than is set aside for them

**Found by** an independent model-run test of the sinks, and then by measuring a first fix.

**How it showed** `serve --sinks=only --memory-limit=128MiB` accepts three parts. Writing a snapshot of 300 MB in rows of 1 KB as Parquet, it peaked at 164 to 176 MiB. With NDJSON it peaked at 107. Limits of 160, 192 and 256 MiB held.

**Cause** A part is given 32 MiB. Its stream may take 24, and a Parquet row group took 16 more.

**Fix** A row group ends at 4 MiB. A file ends once its groups' least and greatest values take 2 MiB, since those are held until then. A file sink keeps 4 MiB of waiting changes in memory, and not 16.
A first fix let groups of large rows grow to 16 MiB, and their bounds to 8. These are single runs of that snapshot:

| Rows of | First fix | Now |
|---|---|---|
| 100 bytes | 153 MiB | 116 MiB |
| 1 MB | 396 MiB | 228 MiB |

**Cost** Files have four times as many row groups. With rows of 1 KB they were 0.1% larger. With rows of 1 MB there were 30 files and not 8, and their bounds made them 24% larger. Waiting changes go to disk sooner. Readers' speed was not measured.

**What was tried**

- The number of parts is rounded up, which looked like the cause. But two parts still peaked at up to 158 MiB, and rounding down would leave a puller of 128 MiB with none.
- Groups of 4 MiB for all rows made large ones worse. The library keeps each group's least and greatest value whole until the file ends. For 200 MB in rows of 5 MB that compress well, those grew from 100 MB to 400.
- Turning the bounds off makes Spark skip every page. They cannot be cut short: the library's limit is only for the page index, and it shows a group's bounds only once the file has ended.
- A column type of our own could shorten them, but the library marks every bound as exact, and a reader may answer `max()` from that. It was not built.

**Second fix** The library now leaves a column's index out when it has no bounds, so Spark skips nothing. Columns that may be long (`TEXT`, `BLOB`, `JSON`, strings of over 1,024, raw values) have none, and a file no longer ends for its bounds.
The pool for waiting rows is what the share has left after each part's fixed 16 MiB, so rounding the parts up no longer adds to it. A part has the memory for one large file's encoder, and not three.

| Peak MiB at a limit of 128, three parts, on a loaded machine | Before | After |
|---|---|---|
| Tables, rows of 200 bytes | 128 | 112, 113, 111 |
| Tables, rows of 60 KB | 147 | 112, 126, 107 |
| Keys, rows of 1 MB | 203, 187, 176, 195 | 145, 128, 145; earlier steps gave 104 to 132 |

The pool alone, which was expected to close this, did not: with it the tables still peaked at 123 to 141. Files of 1 MB rows are 30% smaller.
Those rows can still pass the limit, which is now part of [large rows](large-rows-pass-small-memory-limit.md).

**Tests** `files.TestARowGroupFitsBesideAPartsOtherBuffers`, `TestALargeValueIsNotCopiedIntoBounds` and `TestSparkSkipsNoPageOfAColumnWithoutBounds`.
