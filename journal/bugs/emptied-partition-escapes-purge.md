# After a partition began again, its rows outlived a TRUNCATE

**Found by** an independent test of the Kafka sink on three real brokers.

**How it showed** The only replica came back with an empty disk. 16 of 30 rows that were then inserted and truncated stayed for good.

**Cause** A purge read from the offset that the register had from before the loss.

**Fix** A batch that lands below the last stops the sink, and its acknowledgement keeps that fact. After the snapshot, the register's offsets are lowered to the partitions' ends.

**Test** `TestABatchThatLandsBelowTheLastStopsTheSinkForGood` and `TestRowsAreFoundInAPartitionThatBeganAgain`.
