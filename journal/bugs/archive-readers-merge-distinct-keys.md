# The readers merged an archive's rows whose keys looked alike

**Found by** an independent model-run test of what the manual admits.

**How it showed.** Spark lost the hour that New York repeats, and DuckDB one of two dates that no calendar has.

**Cause.** A row was known by its key's text in the reader.

**Fix.** The text is exact: an instant's microseconds, or the value in `_fairfeed_exact`.

**Test.** `TestReadersLoseNoRowOrValueOfAnArchive`.
