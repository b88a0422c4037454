# 700 MB/s of wide rows on a hot range never ended a cold start

**Found by** `fairfeed-lab run scenarios/extremes/hot-range.yaml`.

**How it showed.** The subscription to the hot shards never had a watermark, in runs of up to 300 s. The runs were stopped, so their rows were not judged.
At [an eighth of the size](../scenarios/hot-range-eighth.yaml) the start took up to 55 s, and passed the scan cap: 85 to 253 ms of work waited at a node, where 100 are allowed.

**Cause.** The first cut gave all 16 hot shards to one puller. Each catch-up waited at its node in a crowd, proved long, and was sent again after all others, when it owed ten seconds.
That fitted no memory, so it left a gap. The puller then had to read 9 GB of history beside 800 MB/s of live rows, and its disk kept neither. Moves of slices and of pieces began each read again.

**Fix.** The first cut shares out the shards that PD lists as hot, and those [register first and alone](../starts.md). A hand-over waits for legs that are behind. [Wide rows](../wide-rows.md) has the other causes.

On `294b1cc7`, with 32 quiet cores and the logs in memory, one run started in 6.0 s. Its lag p99 was 1.86 s, the scan cap held, and every row was right. Two runs just before the first cut's change had not started.
It still failed `no_silent_stall`, since one part of the newcomer gave no true reason for 12 s, and that went live in 1.53 times its floor.

**Left.** PD lists a shard only after it has been hot for some heartbeats. One that has just become hot is still found out by its catch-up.

**Tests.** `cluster.TestTheFirstCutSharesOutAHotRange` and `feed.TestAShardThatIsListedAsHotPassesTheQueueAndMeetsNoCrowd`.
