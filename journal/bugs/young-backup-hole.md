# A folder restored from a young backup got a hole

**Found by** an independent model-run test of the sinks' restores and imports.

**How it showed.** The backup was 10 s old, and the store had collected that history. The sink went on, and an update and a delete were missing from a chain with no gap.

**Cause.** Any gap shorter than `idle-interval` was taken for idleness.

**Fix.** [Receipts](../receipts.md) record the last checkpoint that brought changes, so no interval is needed.

**Test.** `sink.TestWhereALedgerResumes`, "also if only by a second", and `TestAReceiptRisesOnlyWithWhatADestinationCouldLose`.
