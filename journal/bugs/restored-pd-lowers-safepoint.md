# A restore of PD took the GC safepoint back

**Found by** an independent model-run test of the operator's tools, by reading. A test of the catalog then showed it.

**How it showed.** PD keeps the safepoint in its etcd, and the storage nodes had collected beyond the backup's. A subscription with no snapshot went on from the backup's position, and a seek into the collected time was accepted. TiKV leaves out what it has collected, with no error.

**Cause.** Only PD was asked how far history is gone.

**Fix.** A catalog's heartbeat has the highest safepoint that it has seen, so [the witnesses](../witnesses.md) put that back with the rest of the ledger. Every process takes the higher of that and PD's, for its reads as well.

**Cost.** None in calls.

**That left** a collection that no puller saw, since none was running. It harmed a subscription whose GC hold had lapsed too, or that was sought into that time.
TiDB also keeps its safepoint in `mysql.tidb`, as `tikv_gc_safe_point`, which outlasts PD.

**Tried.** Each puller read that row in the background once it had seen TiDB, and raised its safepoint to it. The test's seek, of a subscription to tables, was then refused.
But a seek of raw keys right after the pullers' start was accepted 8 times in 8, and 5 s later still once in 2, which was not traced. The start is just when a restored subscription goes on, so this was not kept.
To be right, every read of history must wait for that row. The scan that fetches it checks the safepoint itself, so it needs a reader of its own, and a lost shard of TiDB's would then stop every subscription. A store with no TiDB has no such row.

**Second fix.** Stop asking what was collected, and bound it. A process that finds that PD's etcd had an election or a rollback while nobody ran takes the collector to have gone as far as it was allowed.
That is to the lowest GC hold that has stood all the while, but no nearer the present than the collector's lifetime. It does so before it serves anything, and its heartbeat tells the others.

| Part of the rule | Why |
|---|---|
| The holds are those in the heartbeats, of every catalog | A restored catalog has an older hold than the collector saw. And one cluster's bound must not fail another's subscriptions |
| The lifetime is ten minutes, TiDB's least | With none, an import of a fresh export after a loss of PD would fail, since an export is always behind the hold |
| It is less if a heartbeat saw a younger safepoint | Other programs may collect sooner. A first draft also took a shorter `--hold-ttl`, which would have refused history that no collector could have reached |
| A position that was accepted just before the last heartbeat counts too | Only its own hold keeps it yet. The first draft would have failed it |
| The keeper does not judge the collector by an assumed safepoint | PD's lowest hold is below it, so by reading every such restart would have said that the collector ignores holds |

Lifting the bound once PD's safepoint moves again would be right for TiDB, which never takes its own back. Another collector would stop at the restored hold, below what it had collected, so the bound stays.

**Cost.** A restart of PD cannot be told from a restore. After one during which no puller ran, a seek or `--start` to before both the slowest subscription and the last ten minutes is refused, though a longer `tidb_gc_life_time` may have kept that history.

**Tests.** `catalog.TestARestoreOfPDBringsNoCollectedHistoryBack`, `TestACollectionWhileNoPullerRanOutlastsARestoreOfPD`, `TestAnAssumedSafepointOutlastsItsProcessAndBlamesNoCollector` and `tikv.TestSafepointIsNoLowerThanItWasRaisedTo`.
No test plays this with whole processes. Putting back the stand-in's whole placement folder does take its safepoint back.

**That left** the last move. The hold rose in PD up to 5 s before a heartbeat recorded that. In two runs of two, a slow consumer caught up, and the pullers stopped as soon as the collector had followed.
After a restore of PD its subscription went on with no error, from over 20 s below what had been collected.

**Third fix.** The keeper announces each move in the ledger, and its data directory has that, before the hold moves. A hold that falls is announced once it stands, so the record is never below the truth.
The record is apart from the heartbeat, which any process overwrites from the catalog. Releasing a provisional hold is a rise too, so a young position counts as held only up to the last announcement, and not at all once the ledger shows it sought or deleted.
A first draft announced only the cluster's hold, and a backup that was seconds younger than a create then took the bound back to its start.

**Cost.** One more write to PD's etcd and to the keeper's disk for each move, at most every 5 s. If the keeper's disk is lost with PD's before a peer has looked, which takes a second, that is [the loss of every witness](etcd-lost-with-every-witness.md).

**Tests.** `catalog.TestAHoldsLastMoveOutlastsARestoreOfPD` and `TestAHoldThatWasLoweredOutlastsARestartOfPD`.
