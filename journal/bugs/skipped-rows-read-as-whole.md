# A table that was asked to skip rows read as whole

**Found by** a model's reading of the manual for caveats that stood in for fixes.

**How it showed** After `--snapshot=no`, a seek forward or keys added with `--changes-only`, the table differed from the store under a watermark. Writing the test showed one more case: after a seek back, the table had rows from after its watermark.

**Cause** The sink stored the stream's watermark, which speaks of changes, as the table's, which speaks of rows.

**Fix** The catalog remembers a skip until the next snapshot of all keys, through changes, seeks and exports, and the table then has only a `partial_watermark`. The sink could not infer that by itself, since an empty snapshot looks like none. After a seek back the watermark is withheld until the stream has come as far as the rows. The cost is that a table which was begun with no snapshot on keys that had no rows needs one seek to be called whole. With several parts a reader may still see half a transaction: each part commits by itself, which is what parts are for, and each one's watermark is true.

**Test** `TestOperatingPostgres/a_table_that_lacks_rows_has_no_watermark`, `TestSkippedRowsAreRememberedUntilASnapshotOfAll`, `TestATableThatIsAheadOfItsStreamHasNoWatermark`.
