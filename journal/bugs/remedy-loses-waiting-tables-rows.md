# The rows that a table got while it waited never came

**Found by** an independent model-run test of withholding.

**How it showed.** With no snapshot, `--add-table` for a waiting table sent only its later changes, and the subscription was `running`.

**Cause.** A table that the rules had matched all along counted as newly asked for.

**Fix.** A change that admits a waiting table scans what it adds, unless it has `--changes-only`.

**Test.** `tables.TestAReplaySendsWhatWasSentThenOrStillIs/waited`.
