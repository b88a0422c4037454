# `verify` passed invalid dates that differed, and a lost table

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Parquet files had `1970-01-00` and NULL where the store had `1984-05-00`, and a replica had lost an empty table. Both counted as equal.

**Cause.** A value that its Parquet column cannot hold was compared as NULL, and `_fairfeed_exact` was never read. A missing table counted as one with no rows.

**Fix.** The members of `_fairfeed_exact` are part of a row's digest, by their columns' ids. A replica that lacks a table is not whole, and the error names the table.

**Cost.** None.

**Test.** `test/tables.TestVerifyMendsTablesInFiles`. `test/replicas.TestRules`, "a table that is gone counts though it had no rows".
