# Setting a sink again at a topic that had grown moved its keys, and stranded their old rows

**Found by** an independent model-run test of the Kafka sink.

**How it showed** A topic grew from 3 partitions to 5, and the sink was removed and set again. 81 keys of 100 were then in two partitions, and the old one never saw their deletes.

**Cause** A move forgot the number of partitions by which keys were hashed. A clear sent its deletes by the present hash, and not to where the rows were.

**Fix** A subscription remembers the last 32 topics that it has left. A sink that is new to a topic, as after a delete and a create, reads one fetch of each partition, and takes the highest number that agrees with where the rows lie. A clear deletes a row in the partition that has it, which also mends topics that were harmed.

**Test** `TestASinkThatIsNewToAGrownTopicLeavesKeysWhereTheyAre` and `TestAClearDeletesRowsInThePartitionThatHasThem`.
