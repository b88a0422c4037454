# A second try at a restore was never scanned

**Found by** an independent model-run test of earlier suspects.

**How it showed.** BR created a table and died. It was run again before its first key had gone, and the copy never got the rows.

**Cause.** The first key's end had the empty table scanned, and [that scan stood in for the second's](overlapping-imports-lose-rows.md).

**Fix.** As there.

**Cost.** As there.

**Test.** `schema.TestAPartitionIsScannedWhenItsLastImportEnds` and `imports.TestOnlyALabelThatIsScannedAfterATaskStandsInForIt`.
