# Wide rows on a hot range can still go over a cliff

**Found by** an independent check of `5f0f7990`, on seed 88006.

**How it showed.** The lag p99 was 111 s, also for those who do not read the hot range, where other runs had 1.4 s. The same seed now passes in some runs. In one it lagged 24 s, for the hot range's reader alone, and the newcomer never went live. No row was wrong.

**Cause.** While a newcomer scans, the logs go to disk: 0.7 GB/s, or 1.4 with second copies, and the lab's three pullers share one device. A puller's memory holds under 2 s of that. A reader that loses its place there must read hot shards from the store, which takes CPU from the rest.

**Partly fixed.** [A slow disk now loses the least needed slices](slow-disk-costs-every-slice-its-log.md), and [established streams pass newcomers](late-stream-starves-among-newcomers.md).

**Open.** In the run of 24 s, one established leg fell behind on the puller that had most of the hot range, 7 s after it jumped. Its log then reached back only 5 s, and eleven legs read history. Why that leg fell behind is not known. [What to try next](../what-tips-a-run.md#what-stands-in-the-way).

**Scenario.** `scenarios/extremes/hot-range.yaml`, with seed 88006, on 32 cores and a disk that takes less than the logs. It shows in some runs only, and no smaller copy has shown it.
