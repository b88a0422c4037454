# rows.sql needed memory by the square of a clear's ranges

**Found by** an independent model-run test of the file and PostgreSQL sinks.

**How it showed** After one seek of a subscription with 5,000 prefixes, a query of two rows ran out of 2 GB.

**Cause** `FROM markers, unnest(clear)` copies the list for each element. With that mended, a trial at the limit of a million ranges failed in another way: `read_json` refused the marker for its size.

**Fix** Lists are unnested in the `SELECT`, and the limit on size is that of the largest marker. One of 168 MB, with two million ranges, is read in 2.6 s.

**Test** `TestDuckDBReadsPastAClearOfVeryManyRanges`.
