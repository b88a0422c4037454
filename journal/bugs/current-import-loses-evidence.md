# A table erased the row that showed an import to be wrong

**Found by** an independent model-run test of the sinks' restores and imports.

**How it showed.** One of two parts had begun to load again after a seek, when an export from before it was imported with `--current`. The table ended with 560 rows of 1,000, and both watermarks.

**Cause.** The first part to open replaced all the progress rows with the slowest, before anything looked at them.

**Fix.** The rows are examined in the transaction that would replace them, and stay if they fail. See [receipts](../receipts.md).

**Test.** `test/postgres.TestATableKeepsItsPositionsUnlessTheyAreVouchedFor`.
