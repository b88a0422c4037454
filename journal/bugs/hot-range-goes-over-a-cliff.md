# Wide rows on a hot range can still go over a cliff

**Found by** an independent check of `5f0f7990`, on seed 88006.

**How it showed.** The lag p99 was 111 s, also for those who do not read the hot range, where other runs had 1.4 s. No row was wrong.

**Cause.** A rolling snapshot's changes do not fit beside the second copies, so it falls behind, and the logs go to a disk that takes less. A puller's memory holds under 2 s of them. A reader that loses its place there must read hot shards from the store, which takes CPU from the rest.

**Partly fixed.** [A slow disk loses the least needed slices](slow-disk-costs-every-slice-its-log.md) and [holds up no new change](slow-device-holds-up-the-log.md), [established streams pass newcomers](late-stream-starves-among-newcomers.md), and [second copies give way](second-copies-starve-a-rolling-snapshot.md).

**Open.** Nine of the last eleven runs kept the promise. The two of seed 88006 lagged 5.8 and 65 s, for the hot range's reader alone, which had to read hot shards from the store. The second also passed the scan cap. [Every run, and what is left to try](../hot-range-traced.md).

**Scenario.** `scenarios/extremes/hot-range.yaml`, with seed 88006, on 32 cores and a disk that takes less than the logs. It shows in some runs only, and no smaller copy has shown it.
