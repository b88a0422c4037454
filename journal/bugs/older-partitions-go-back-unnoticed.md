# A loss of records goes unnoticed in partitions that were written long ago

**Found by** reading the fix of [an unnoticed restore](restored-kafka-goes-unnoticed.md).

**How it shows** A sink writes over 256 partitions. While it is paused or moves, one that is not among the last 256 loses records, and no other does. A running sink knows them all, and a restore of the whole cluster shows in the latest.
With several parts the 256 are divided among them.

**Cause** An acknowledgement must be short.

**What is left to try** Store the other ends in the register. With watermarks every partition is written at each flush, so that must be rationed, and a window would remain.

**Test** `TestEveryPartitionsEndOutlastsAProcess`, which is expected to fail.
