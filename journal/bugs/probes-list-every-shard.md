# A late consumer's probes listed every shard of a second copy

**Found by** a profile of `scenarios/extremes/two-million-shards.yaml`.

**How it showed.** While twenty consumers were a minute behind, their probes took up to 6% of the pullers' CPU, part of it under the feed's mutex.

**Cause.** Each shard of a second copy begins at its own time. To say which keys a reader lacks, the feed listed them one by one, though the reader was behind them all.

**Fix.** Neighbours that all began after the reader's progress share one entry, and a leaf of such shards is not visited. The gain was not measured.

**Test.** `TestWhatALateReaderLacksIsOneRangeThoughEachShardBeganAtItsOwnTime` in `internal/capture/keyspace`.
