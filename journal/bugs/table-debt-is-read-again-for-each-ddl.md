# A debt of tables that outgrew the disk was read again for each DDL

**Found by** an independent model-run test of the system at its limits.

**How it showed.** A plain consumer owed five times the puller's disk, and one table gained a column every 3 s. It fell ever further behind, while the store sent 19 to 24 GB for a debt of 0.3.

**Cause.** A debt that outgrows the disk comes in key order. The stream could not hold what followed the next DDL, dropped it, and began again. The leg took that for a consumer that restarts, and after one refill that lost ground went back to key order, of which the stream could use 3 s.

**Partly fixed.** Such a stream tells its legs how far apart its DDLs lie. While a refill reaches further than that, the legs use refills, so the number of DDLs no longer matters.

**Open.** It is still read more than once, and must be. The store gives a shard's history only whole, and no row may pass a DDL, so what no disk holds has to be read again: once for each diskful. [The arithmetic](restarting-consumer-outgrows-the-disk.md) of a consumer that restarts holds here too, and a debt that takes longer to read than the disk holds still grows.

| With a DDL each second, on two cores, side by side | Lag at the return | 75 s later |
|---|---|---|
| Before | 49 s | 101 s |
| Refills | 49 s | 51 s, falling from 56 |

The scenario that found it is near that limit. It caught up on cores that were mostly its own, for 15 GB. Beside two other scenarios on a crowded machine it was still 42 s behind, for 25 GB.
Left to try: let the stream keep the oldest of what it holds when it overflows, so that one read fills both its room and the refill's. Letting other tables' rows pass a DDL would need one read, but only `order_by_table` allows that.

Traced on four busy cores, each read gained 5 to 6 s, which is all that the refills' 40 MB hold, and took 2 to 3 s. So nothing is wasted after the first read, and the scenario fails only where a read takes twice as long. It did in one run on starved cores.

| Away for | Fresh, after its return | From the store |
|---|---|---|
| 45 s, three runs | Within 23 to 33 s | 4.3 to 4.6 GB, in the two that were counted |
| 70 s, four runs | Within 38 to 48 s | 10.6 to 11.6 GB |
| 90 s | Still 31 s behind after 58 s, and gaining | 18.5 GB |

A stream's refills now share the disk by time, and not by bytes, since its shortest decides what a read gains. That helps only uneven slices (`refill.TestAStreamsRefillsShareTheDiskByTime`). Those runs have even ones, and half of them had it.
Keeping only keys and timestamps was weighed once more. At Larkspur's size it needs a call for every three changes, which is slower than they are written, so it was not built.

**Tests.** `leg.TestADebtAmongSchemaChangesShrinksThoughTheDiskHoldsLessThanAReadTakes` is expected to fail. The fix has `leg.TestADebtComesInTimeOrderIfTheDiskHoldsMoreThanLiesBetweenTwoSchemaChanges` and `pipeline.TestAStreamThatCouldNotHoldChangesSaysHowLittleKeyOrderWouldGain`.
