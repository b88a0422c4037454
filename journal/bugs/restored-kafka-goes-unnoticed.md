# Kafka was restored, and the sink wrote watermarks over the gap

**Found by** an independent test of the Kafka sink on three real brokers.

**How it showed** A broker was restored from a backup under a paused sink. The topic lacked 10 inserts and 3 deletes, and ended in a fresh watermark.

**Cause** A topic was known by its id, which a restore keeps.

**Fix** Acknowledgements store where the sink's batches ended, and a shorter partition stops it. See [the ends of partitions](../kafka-ends.md).

**Cost** Up to 3 KB in an acknowledgement, and a listing of offsets every 10 s.

**Test** `TestAPartitionThatHasGoneBackStopsTheSink` and `TestARestoredBrokerStopsTheSinkUntilItIsFilledAgain`.
