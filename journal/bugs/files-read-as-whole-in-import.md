# The files' readers gave a table as whole during its import

**Found by** a model's reading of `rows.sql` and `tables.py`.

**How it showed.** In a test, markers went on with no watermark, as they do during `IMPORT INTO`. Both readers gave the table with none of its new rows, beside other tables' later changes.

**Cause.** They asked for a watermark after the last clear or schema change. An import brings those only at its end.

**Fix.** A watermark also lapses when its part's position moves on without one. `verify` already went by the last marker.

**Cost.** Both readers fail for every table of the subscription until the import's rows have come. DuckDB's `partial_table_rows` still works.

**Test.** `files.TestReadersFailWhileAnImportWithholdsTheWatermark`.
