# After a seek back, a Kafka copy goes back in time under the last epoch's watermark

**Found by** an independent model-run test of [the fix for a Kafka copy's wholeness](kafka-copy-whole-too-soon.md).

**How it showed.** After a seek to an earlier time with no snapshot, the new epoch's old changes came before any of its notices. For 358 to 822 records, every key was behind the newest notice's watermark. It passes by itself.

**Cause.** An epoch was announced before a clear's deletes, and not before rows.

**Fix.** The writer itself gives every partition a notice of the epoch before its first row or delete, unless a watermark or another notice has already done so. That replaces the clear's own warning.
A writer does not know what its predecessor announced, so each new one says it again. Those notices share one key for each part, so that compaction keeps only the last.
Webhooks never had the bug, since each request names its epoch beside its rows.

**Cost,** only with `watermarks=true`: one record in each partition, for each epoch and each start of a part.

**Test.** `kafka.TestANoticeOfTheNewEpochComesBeforeItsRows`.
