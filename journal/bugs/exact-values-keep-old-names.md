# `_fairfeed_exact` gave a value to the wrong column after a rename

**Found by** an independent model-run test of the Iceberg sink.

**How it showed.** An invalid date went to a new column that took the name, and a dropped column's stayed readable. `verify` passed.

**Cause.** That JSON goes by names, and Iceberg by ids. `verify` left it out.

**Fix.** A rename, a drop or a new scale looks for exact values of that column, and has the table scanned again if it finds one. `verify` compares them.

**Cost.** Such a DDL reads each data file's footer. Keying the JSON by ids would have broken every reader.

**Test.** `iceberg.TestOnlyAColumnWithExactValuesIsScannedAgainForARenameOrADrop` and `TestVerifyComparesExactValuesInAnyOrder`.
