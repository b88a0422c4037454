# An import into a table that waits took the watermark away

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Lightning or BR filled a new table that was not on the allow-list. The subscription had no watermark until that ended, and said that it waited for those rows.

**Cause.** Imports were matched against the rules for tables, and not against the list.

**Fix.** Only a table that is sent holds a watermark.

**Test.** `tables.TestAnImportIntoATableThatWaitsHoldsNoWatermark`.
