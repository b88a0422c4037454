# After a restore an archive skipped the changes of the outage

**Found by** an independent model-run test of restores and upgrades.

**How it showed.** PD's etcd was restored, and 50 rows of an outbox came and went before the puller was back. The archive never got them.

**Cause.** A replica that is to get all its rows again jumps to the present, and an archive counted as such a replica.

**Fix.** Only a replica that skips nothing jumps.

**Cost.** An archive replays its backlog before the rows come again.

**Test.** `catalog.TestOnlyAMirrorSkipsChangesAfterAnImportAndOnlyIfNoneStopsIt` and `tables.TestAnImportPassesTheGuardsOfASeek`.
