# Range deletes and ingests that TiDB does not announce in time pass under watermarks

**Found by** a model's reading of the manual, which [admits it](../../docs/guarantees.md#writes-that-no-feed-carries).

**How it shows.** After a program deletes a range of keys, a consumer gets no delete, clear or error, and its watermark goes on. Its copy keeps rows that the store no longer has. Ingested rows are missed likewise, unless a catch-up happens to meet them.
An unsafe recovery is the same to a puller, if it [leaves no empty shard](shard-lost-before-it-is-recorded.md).
Where an import's only sign is late, the copy is mended when the import ends, but watermarks have passed its rows by then.

**Cause.** These writes go around TiKV's transactions. In TiKV's `components/cdc/src/delegate.rs`, `sink_data` passes on puts and deletes, and skips every other command. `cdcpb` has no event for an ingest or a range delete, and neither changes a shard's epoch.

**Fixed where TiDB leaves a sign.** This page first held that no puller could learn of any such write. That was wrong for DDLs, imports and restores, which [are now followed](../unfed-writes.md).

**The rest is a limit of the store.** A puller receives the same bytes whether or not such a write has happened. Each other way to learn of it fails:

| Way | Why not |
|---|---|
| Watch the Raft index of events for jumps | Elections, log compaction and pessimistic locks make jumps too, and an idle shard sends no index. `UnsafeDestroyRange` does not go through Raft at all |
| Watch placement's sizes | They are estimates that come up to a minute late, and do not move for a few rows or for an import that replaces rows |
| Compare checksums with the store | That reads every row. It could find a difference hours after the watermark, but not before it |
| Pose as a TiCDC changefeed under `/tidb/cdc/` in PD's etcd | Lightning and `IMPORT INTO` would then refuse to run. That stops users' imports, and could confuse a real TiCDC |

**No fix is possible where there is no sign.** Take two stores with the same history up to a watermark, of which one then has a range deleted. Every answer that a puller gets from the feeds and from PD is the same in both.
Only a read of those very keys differs. So a right watermark would take a read of every row, at each watermark, and even that does not do for ingests.

An ingest may carry any timestamp, also one below a watermark that was sent before the ingest was thought of. Only a stream that sends no watermark could be right about that. `IMPORT INTO … FROM SELECT` is such a case, since it picks its timestamp before it leaves its label.

**Lightning's key does come in time, and holding for it was tried.** With every table held while that key lasts, the second test below passed. But no subscription to any table then had a watermark during any import, and each was reloaded afterwards. `TestAnImportHoldsAndRefillsOnlyTheTableThatItNames` and `TestALateSignMendsTheCopy` failed at that, so it trades this limit for the promises of lag and of isolation.
No narrower hold keeps both promises. From when Lightning picks its timestamp until it labels or ingests, the empty table that it will fill and one that it will not are the same in every byte that a puller can read. So either both watermarks pass that timestamp, or both wait, and nearly every database has an empty table. Those two tests require an empty one to go on.

**A table that had rows is spared even if `DELETE` empties it after the tool has begun.** That was shown. Proving that it was never empty would take a read of every table each second, for as long as the tool runs. Looking for its first row again at the end would not do, since a reload brings the same key back.

**Writing to the store would not close it either.** A marker row in each shard would show a range delete that covers the marker, but no smaller one, and no ingest. And fairfeed writes no rows.

A rescan of the keys mends a copy. A replica's [audit](../../docs/verify.md) finds the difference by itself, after the watermark. For other copies somebody must know to ask.

**Test.** `TestAConsumerHearsOfARangeDelete` in `test`, `TestNoWatermarkPassesAnImportThatNamesNoTable` in `test/tables`, and `imports.TestATableThatIsEmptiedAfterTheToolHasBegunIsScanned` are expected to fail. `TestIngestsAndRangeDeletesMissTheLiveFeed` shows that the stand-in's feed lacks both kinds, and `scenarios/store/imports.yaml` plays them.
