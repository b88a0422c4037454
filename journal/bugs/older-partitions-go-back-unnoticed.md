# A loss of records went unnoticed in partitions that were written long ago

**Found by** reading the fix of [an unnoticed restore](restored-kafka-goes-unnoticed.md).

**How it showed** A sink wrote over 256 partitions. While it was paused or moved, one that was not among the last 256 lost records, and no other did.

**Cause** An acknowledgement must be short, and the other ends were forgotten.

**Fix** An end of a table's topic leaves the acknowledgement only once the register has it. A topic of keys has no register, so its acknowledgements have every end. See [the ends of partitions](../kafka-ends.md#more-ends-than-an-acknowledgement-holds).

**Cost** About 10 bytes for each partition in an acknowledgement. A sink of keys stops if its parts times its partitions pass 50,000. A sink of tables whose rows keep going to over 512 partitions adds a transaction to each flush, and its register takes longer to read until Kafka compacts it.

**Test** `TestEveryPartitionsEndOutlastsAProcess` and `TestATopicOfKeysIsRefusedIfItsEndsCouldNotBeStored`.
