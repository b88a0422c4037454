# `verify` listed Parquet's older rows once a `TIME` was widened

**Found by** an independent model-run test with cases from public bug reports.

**How it showed.** After `TIME` became `TIME(3)`, every older row counted as changed.

**Cause.** A `TIME` is text in Parquet, so `08:30:00` was compared with `08:30:00.000`.

**Fix.** One function drops a time's last zeros, for JSON lines, Parquet's columns and `_fairfeed_exact`.

**Cost.** None.

**Test.** `test/tables.TestVerifyMendsTablesInFiles`.
