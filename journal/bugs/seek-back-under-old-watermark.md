# After a seek back, a Kafka copy goes back in time under the last epoch's watermark

**Found by** an independent model-run test of [the fix for a Kafka copy's wholeness](kafka-copy-whole-too-soon.md).

**How it showed.** After a seek to an earlier time with no snapshot, the new epoch's old changes came before any of its notices. For 358 to 822 records, every key was behind the newest notice's watermark. It passes by itself.

**Cause.** An epoch is announced before a clear's deletes, and not before rows.

**Open.** Nothing was tried. Left to try: write the empty notice before an epoch's first row too.

**Test.** `kafka.TestANoticeOfTheNewEpochComesBeforeItsRows`, which is expected to fail.
