# Lowering idle-interval stopped a sink that lacked nothing

**Found by** an independent model-run test of the file and PostgreSQL sinks.

**How it showed.** An idle sink's last marker was older than the store's history. After `update` lowered the interval, the sink stopped and asked for a snapshot.

**Cause.** The gap was judged by the new interval. It is the other side of [young-backup-hole](young-backup-hole.md).

**Fix.** [Receipts](../receipts.md). A table that was restored across a stretch with no changes now goes on too.

**Test.** `sink.TestWhereALedgerResumes`, "it was only idle", and `TestAReceiptRisesOnlyWithWhatADestinationCouldLose`.
