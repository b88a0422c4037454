# `rows.sql` gave no rows, or wrong keys, for some spellings of the folder

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** With a place of `~/files/stock` or `file:///...` the view was empty, with no error. Below a folder named `key=7` every row had the key 7.

**Cause.** It joined markers and rows on the file's whole name, which DuckDB expands. And DuckDB takes a folder named like `key=7` for a column.

**Fix.** It joins on the path below the place, and turns `hive_partitioning` off.

**Test.** `files.TestDuckDBFindsTheRowsHoweverThePlaceIsSpelled`.
