# A restore of PD took the GC safepoint back

**Found by** an independent model-run test of the operator's tools, by reading. A test of the catalog then showed it.

**How it showed.** PD keeps the safepoint in its etcd, and the storage nodes had collected beyond the backup's. A subscription with no snapshot went on from the backup's position, and a seek into the collected time was accepted. TiKV leaves out what it has collected, with no error.

**Cause.** Only PD was asked how far history is gone.

**Fix.** A catalog's heartbeat has the highest safepoint that it has seen, so [the witnesses](../witnesses.md) put that back with the rest of the ledger. Every process takes the higher of that and PD's, for its reads as well.

**Cost.** None in calls.

**Open** for a collection that no puller saw, since none was running. It harms a subscription whose GC hold had lapsed too, or that is sought into that time.
TiDB also keeps its safepoint in `mysql.tidb`, as `tikv_gc_safe_point`, which outlasts PD.

**Tried.** Each puller read that row in the background once it had seen TiDB, and raised its safepoint to it. The test's seek, of a subscription to tables, was then refused.
But a seek of raw keys right after the pullers' start was accepted 8 times in 8, and 5 s later still once in 2, which was not traced. The start is just when a restored subscription goes on, so this was not kept.
To be right, every read of history must wait for that row. The scan that fetches it checks the safepoint itself, so it needs a reader of its own, and a lost shard of TiDB's would then stop every subscription. Waiting only once the ledger is found to have gone back is left to try.
A store with no TiDB has no such row.

**Test.** `catalog.TestARestoreOfPDBringsNoCollectedHistoryBack` and `tikv.TestSafepointIsNoLowerThanItWasRaisedTo`. The stand-in keeps its safepoint outside its etcd, so no test plays this with whole processes. `tables.TestACollectionWhileNoPullerRanOutlastsARestoreOfPD` sets up what the open case leaves, and is expected to fail.
