# Keys moved in a grown topic whose partitions began with notices

**Found by** an independent model-run test of the fixes to the Kafka and webhook sinks.

**How it showed.** A sink was idle until each partition had 2 MiB of watermarks. It was later created again at the grown topic, and 76 keys of 100 were then in two partitions.

**Cause.** To learn over how many partitions the keys were hashed, the sink made one fetch from each, and used all partitions if it had seen no row.

**Fix.** It reads on until it has enough keys, for up to 64 fetches of 2 MiB from each partition. A topic that has no row that early still counts as new.

**Test.** `kafka.TestTheSpreadOfAGrownTopicIsFoundBehindOtherRecords`.
