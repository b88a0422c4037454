# 700 MB/s of wide rows on a hot range never end a cold start

**Found by** `fairfeed-lab run scenarios/extremes/hot-range.yaml`.

**How it shows.** The subscriptions never become fresh. After 80 s one was 41 s behind, and falling further. The runs were stopped, so their rows were not judged.

**Partly fixed.** [Three causes](../wide-rows.md#what-was-the-limit) made any debt of a hot shard grow for ever. With those mended, [an eighth of the scenario](../scenarios/hot-range-eighth.yaml) starts on four shared cores, in up to 55 s. In two whole runs its lag p99 was 1.08 s, and the newcomer took 1.56 times its floor.

**Open.** The one run at full size since then was on 32 cores, of which the host took 24%. The pullers used 8.4 to 9.7 of their 12, and a quiet machine may do better. In its first 50 s:

- each puller ended streams for their backlog, and so registered 22,000 to 31,000 shards again;
- the one disk that all three share did not keep up, so their logs dropped 2.7 to 10.7 GB, which the store had to read again;
- copying the log into the page cache was 23% of the pullers' CPU.

**The eighth's cold start also passes the scan cap.** In three runs 241, 253 and 85 ms of work waited at a node, where 100 are allowed.
The likely cause, not traced: a first registration cannot know that its shard is hot, so tens of megabytes wait among short catch-ups. The release was not compared.

**Left to try.**

- Register the shards that PD lists as hot alone, as known long catch-ups are.
- Stop spilling a hot range that the disk cannot keep anyway, or reuse the page cache's pages.
- Let the log have more than 512 MiB of memory, which is about a second of a hot range.
- Keep no previous values in the feed's locks.
- A history read that refuses a large message breaks its stream, and TiKV then ends that shard's registrations for every client.

**Scenario.** `scenarios/extremes/hot-range.yaml`. No small test shows it, since it takes a CPU and a disk that are really full.
