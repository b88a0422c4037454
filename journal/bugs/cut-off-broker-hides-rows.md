# A broker that was cut off hid rows from a purge

**Found by** an independent test of the Kafka sink on three real brokers.

**How it showed** One broker of three lost its cluster and still answered clients. 12 of 30 removed keys, and 30 of 30 truncated rows, stayed.

**Cause** A reading ended where some broker said that the partition did, and a deposed leader gives its old end. Such a broker was also believed that a topic was gone.

**Fix** A reading begins with an aborted record in each partition, and ends there. A topic counts as gone only on the word of a broker that has just taken a record.

**Cost** One aborted transaction for each reading, and so for each start of a part.

**Test** `TestAClearTakesNoDeposedLeadersWordForTheEnd` and `TestAPurgeTakesNoLaggingBrokersWordThatATopicIsGone`.
