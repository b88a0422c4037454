# Large transactions that overlapped froze their shard

**Found by** an independent model-run test of the core.

**How it showed.** A loader began a transaction of 15 MB every 3 s, each open for 4 s, beside a puller of 128 MiB. No watermark and no change came until it stopped, 69 s later.

**Cause.** A shard that had dropped its locks was not resolved at all until the newest dropped transaction had ended. By then the next had been dropped.

**Fix.** Such a shard is resolved as any other is, after it has declared a gap up to the last commit that it dropped. Its readers then read it from the store, a step at a time. The same run's lag now peaks at 12 s. The store is read once for each step, where it was read once at the end.

**Test.** `feed.TestHugeTransactionsThatOverlapDoNotStopTheirShard`. `TestSimulationOfShedLocks` checks that no change is lost.
