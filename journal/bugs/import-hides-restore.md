# An import hid that a table or folder had been restored

**Found by** an independent model-run test of the sinks' restores and imports.

**How it showed.** After the import of a current export, a destination from before a forgotten change of keys, or from before an exact snapshot, was called whole. One had 38 rows of 64.

**Cause.** An export did not say that a part had acknowledged, and the other test needed a timestamp that stands still during an exact snapshot.

**Fix.** [Receipts](../receipts.md) go into exports. For an older export, what is due is read from its positions.

**Test.** `catalog.TestReceiptsOutlastAllButARefill`, `sink.TestWhereALedgerResumes` and `test/sinks.TestNoOperationHidesARestore`.
