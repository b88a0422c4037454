# A later export cut a replay short, and left old changes over newer ones

**Found by** an independent model-run test of the operator's tools.

**How it showed.** etcd was restored, and a sink that takes only changes began to replay under a new epoch. The later export was then imported, as the manual says. The sink jumped forward to its position, and the copy kept a stale value and a deleted row for good.

**Cause.** An import took the export's positions. That is right only if no stream has had a later epoch, or if the rows come again.

**Fix.** A subscription and its tombstone know the last epoch in which a consumer took over. If that is after the export's, an import that brings no rows goes on from the earlier of the two positions. This covers two imports in turn, and a delete in a replay.
If that history is gone, the rows come instead.

**What failed.** At first every part went back to the slowest one's position, even when the same export was only imported twice. Seed 96016 of the history check broke `resume` for that. A tombstone now has each part's position.

**Cost.** Such an import may repeat changes that a later seek had skipped, as the restored subscription was about to. One that has not started yet keeps the export's position.

**Test.** `catalog.TestAnImportDoesNotCutAReplayShort`, `TestEachPartGoesOnFromItsOwnReplay` and `TestAReplayWhoseHistoryIsGoneIsMadeUpForWithRows`.
