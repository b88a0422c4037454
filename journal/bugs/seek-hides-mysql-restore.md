# A seek hid the restore of a MySQL replica

**Found by** an independent model-run test of the replicas.

**How it showed.** A paused replica was restored from a backup, and sought back less far. It showed a fresh watermark without the changes in between. With PostgreSQL the sink stopped.

**Cause.** The catalog had its own list of the schemes that store positions, and `mysql` was never added. So no seek, change or export carried its receipts.

**Fix.** Each kind of sink declares its abilities in `model/sinkkind`, and a test fails for a scheme that has none.

**Cost.** None.

**Test.** `catalog.TestEveryReplicaKeepsItsReceiptAcrossASeek` and `sink.TestEverySinkDeclaresWhatItsCopyCanDo`.
