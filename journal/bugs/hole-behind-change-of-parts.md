# A table that was behind kept its hole once its parts had changed

**Found by** an independent model-run test of the operator's procedures.

**How it showed.** Six rows stayed old under a current watermark, in three ways: a restore before a change of parts, a restore to before one with an import, and a consumer that read while the sink was removed.

**Cause.** As in [parts-change-hides-restore](parts-change-hides-restore.md). An import reset the same flag, and nothing recorded what a consumer had taken.

**Fix.** [Receipts](../receipts.md) go into exports. A consumer's acknowledgement counts as one that the destination lacks, so the destination must resume from its own position or stop.

**Test.** `test/sinks.TestNoOperationHidesARestore`, "a change of parts and an import" and "a consumer and a change of parts".
