# After a table's key is replaced, each partition has every row

**Found by** the model that made [the fix which causes it](widened-key-changes-partition.md). An independent model-run review of the promises found it in the manual as a caveat, and in no list of bugs.

**How it shows.** A table that has had rows gets another key, or gains or loses one. From then on each record goes to every partition. A reader with one copy ends right. One with a separate state for each partition, such as a table of Kafka Streams, holds each row several times. Under `f4bab5e9` that reader was right.

**Cause.** Readers that go by values, as Flink does, see one row across the change. They end right only if every partition that has a record of it ends with its last state, and the sink keeps no state for each row.

**Fix.** [No layout](../partitions-across-keys.md) serves both kinds without a state for each row, so the operator chooses. The sink stops at that DDL, before it deletes anything, unless the topic has one partition, the table has had no record, or the URI has `replaced-key=broadcast`. A topic that already broadcasts goes on.

The first draft stopped where the new key is entered, which is after the purge. Readers would then have had an empty table for as long as nobody chose.

**Tests.** `kafka.TestAReplacedKeyStopsTheSinkBeforeItDeletesAnything`, and `tables.TestNewTopicsTakeATableWhoseKeyWasReplaced` for the other remedy.
