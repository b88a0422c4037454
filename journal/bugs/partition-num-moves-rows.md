# `partition-num` did not limit an existing topic's partitions, as it does in TiCDC

**Found by** two independent tests of moving from TiCDC.

**How it showed** 26 of 30 rows were in another partition after a move.

**Cause** It only sized new topics.

**Fix** With TiCDC's hashes it limits those of the URI's own topic, when the sink first enters that.

**Test** `TestTiCDCsPartitionsAndKeysAreKept`.
