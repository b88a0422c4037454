# Spark read a column named `c2` with another column's type

**Found by** an independent model-run test of the connectors.

**How it showed.** In a table `(id, rate DECIMAL(12,4), c2 DECIMAL(10,2))`, `tables.py` gave 19.99 as 1999.00, with no error. With other types the read failed.

**Cause.** `tables.py` named the fields that it reads `c` and the column's id. Spark finds a file's column by that id, but decodes it as the type of any field that has the file's name for it, in either case. So `c2` got the type of the column whose id is 2.

**Fix.** The fields are named `_fairfeed_` and the id. No file has such a column, since a table's own with that prefix get a `_` at their end. The files were right, and are unchanged.

**The same mistake elsewhere.** None was found. `rows.sql` is right for a table that has every word of that script for a column, in both cases, beside DuckDB's and Spark's own names such as `file_row_number` and `_metadata`.
The sink's own columns and folders were already kept apart, and JSON has a row's values in an object of their own. The other examples read raw keys.

**Tests.** `TestNoColumnsNameMisleadsSpark`, which fails without the fix, and `TestNoColumnsNameMisleadsDuckDB`, which passed all along.
