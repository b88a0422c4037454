# A running part of a Kafka sink could hide the loss of another's records

**Found by** reading, while fixing [the same at a part's start](other-part-covers-lost-records.md). The test below then showed it on Apache's broker.

**How it showed** A sink had several parts, and a partition lost its last records while they ran, as by an unclean election. A part whose own records all remained wrote past the former end before the part that lost any wrote or looked. No part stopped. Any other producer of a topic of keys could do the same.

**Cause** An end was only an offset, which anybody's records could reach.

**Fix** An end also names its batch and its leader's epoch. After an election the sink fetches that offset, and stops if another batch is there. See [the ends of partitions](../kafka-ends.md#when-others-write-too).

**Cost** One fetch of one batch for each partition after its election, and one every 10 s.

**Test** `TestARunningPartDoesNotHideAnothersLoss`, `TestTheLatestBatchIsVerifiedUnderTheSameLeader` and `TestABatchThatHasExpiredIsNotLost`.
