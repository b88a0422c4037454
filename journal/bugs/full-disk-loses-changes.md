# A full file system lost changes, and gave rows that were never committed

**Found by** an independent model-run test of the core, on a file system that was really full. Every earlier test had filled only `--disk-limit`.

**How it showed.** A consumer returned to a debt of 48 MB, with `--data-dir` on 12 MiB. Between 7 and 44 of its 24,000 changes never came, under a watermark. Other runs gave rows with zeros or the next row's bytes for a value.

**Cause.** A scratch file's length rose before its write, and stayed when that failed. A refill made room and appended the same buffer again, after the hole. A read of several extents checked each, but returned all the bytes from the first to the last. Any failed write did this, `EIO` too.

**Fix.** A failed write leaves the file's length and its share of the limit as they were. A read also fails unless its checksums cover every byte that it returns. The log, the sorters and the tallies use the same files.

**Test.** `scratch.TestAFailedWriteLeavesNoHole`.
