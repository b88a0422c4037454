# A narrower rule overwrote an archive's values in Redis and OpenSearch

**Found by** an independent model-run test of the archives.

**How it showed.** `--columns` took a column away. The reload wrote each live row again without it, so the archive lacked those values once the source had deleted the rows.

**Cause.** Nothing recorded which columns a place's rows have.

**Fix.** [Each place has a record](../archive-notes.md#redis-and-opensearch), and its rows are set aside before a table with fewer columns or another key overwrites them.

**Test.** The chapter "withholding" of `tables.TestEverySinkConforms`.
