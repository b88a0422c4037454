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

**Tests.** `leg.TestADebtAmongSchemaChangesShrinksThoughTheDiskHoldsLessThanAReadTakes` is expected to fail. The fix has `leg.TestADebtComesInTimeOrderIfTheDiskHoldsMoreThanLiesBetweenTwoSchemaChanges` and `pipeline.TestAStreamThatCouldNotHoldChangesSaysHowLittleKeyOrderWouldGain`.
