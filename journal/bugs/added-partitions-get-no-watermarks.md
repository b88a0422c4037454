# A partition that was added to a table's topic got no watermarks

**Found by** an independent test of the Kafka sink on three real brokers.

**How it showed** Only the first two of three partitions had any, until the sink started again.

**Cause** A commit took the new number of partitions only for the register.

**Fix** It does so for every topic of the transaction.

**Test** `TestAPartitionThatIsAddedGetsWatermarks`.
