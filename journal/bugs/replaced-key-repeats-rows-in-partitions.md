# After a table's key is replaced, each partition has every row

**Found by** the model that made [the fix which causes it](widened-key-changes-partition.md). An independent model-run review of the promises found it in the manual as a caveat, and in no list of bugs.

**How it shows.** A table that has had rows gets another key, or gains or loses one. From then on each record goes to every partition. A reader with one copy ends right. One with a separate state for each partition, such as a table of Kafka Streams, holds each row several times. Under `f4bab5e9` that reader was right.

**Cause.** Readers that go by values, as Flink does, see one row across the change. They end right only if every partition that has a record of it ends with its last state, and the sink keeps no state for each row.

**Why the fix stays.** The old bug lost rows in silence, for the readers that the manual names. [The design](../partitions-across-keys.md) has the options. Nothing has been built that serves both kinds.

**Left to try.** Remember the partition of each row that was there at the change, and hash only later rows by the new key.

**Test.** `kafka.TestARowLivesInOnePartitionAfterItsKeyIsReplaced` is expected to fail.
