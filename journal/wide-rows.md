# Wide rows on a hot range

## The problem

`extremes/hot-range.yaml` writes 700 MB/s of rows of 4 KB, of which 400 fall on 16 adjacent shards. It never started: after 110 s one subscription was still at its first timestamp, with the pullers at 7 of 12 cores.

## The roofline

A changed byte comes in twice, since the store sends the previous value too, and goes out once. The kernel's three copies cost about 0.22 s for each 100 MB on this Xeon. [wide-slice.yaml](scenarios/wide-slice.yaml) took 0.57 s in all.
So 700 MB/s with second copies is about 7 cores, and a puller with the whole hot range needs 2.3. **We had expected the copies to be the limit. They were not.**

## What was the limit

A hot shard is written at 26 MB/s, and a scan slot reads 21 MiB/s. Any debt of a few seconds, as at a start or after a crash, then grew for ever. `cases/hot-shards-after-a-restart.yaml` has two such shards, and shows it on four cores.

| Cause | Change |
|---|---|
| The feed shed the catch-up at once, and then read all of it only to drop it. No reader could begin meanwhile, so a debt of 5 s became 16 | A shed catch-up begins again at the present |
| A catch-up reads up to the present, and is registered again each second. So one slot takes the debt times e^(26/22) − 1, which outlasts the log | A long read is cut among the node's slots, as a snapshot's last shards are |
| Four parts shared the first read, and parted at the first pause. Each then read everything, and four times 26 MB/s is nearly all of a node's slots | Running legs take a hot shard's debt from one refill |

Each row adds one change. They are single runs on four cores, which the store and the consumers shared.

| | Lag at 45 s | Catch-ups' bytes |
|---|---|---|
| Before | 43 s | 11.8 GB |
| The first two changes, and smaller reserves for messages | 47 s | 21.9 GB |
| A read stops where its task was cut | 29 to 35 s | 20.9 GB |
| Refills | 43 s | 18.4 GB |
| **The reserves as they were** | **0.8 s,** from 15 s at worst | **3.0 GB** |

**The smaller reserves were our own mistake, and hid every other gain.** A read of a hot shard reserves 16 MiB for its messages, which seemed wasteful. But a read that refuses a message breaks its stream, and TiKV then ends that shard's registrations for every client. So each refusal made a new gap.
That can still happen once to a job whose shard has few locks.

A run at a tenth of the rates and memory misled us too: the 16 MiB do not shrink with it.

## Parts

Parts were even in rows, so one got the whole hot range. `create`, `change --parts` and a seek that divides anew now hash the shards that PD lists as hottest, until the listed writes are even.
In `cases/hot-range-in-parts.yaml` the worst part was off an even share by 238%, and is off by 11%.

| Option | Why not |
|---|---|
| The pullers' own samples | They know nothing of keys that nobody follows yet |
| Hash everything | Each part reads every shard in a snapshot |
| Stripes of a few shards | A division of 200,000 shards would be megabytes |

PD needs a few of its heartbeats, a minute apart, to list a shard. The stand-in lists it at once.

## Copies

The feed's frames are now read where they lie, as pages' were, in reads of up to 256 KiB. A lock's buffer is reused whatever its size, where any over 4 KiB was allocated and zeroed.

A filter now makes less garbage, and a part skips its filter for shards that are wholly its own. The puller of `wide-slice.yaml` took 9.45 and 9.49 s of CPU before, and 8.78 and 8.28 s after.

A large block of the log is sent run by run. Joining its runs was 12% of a hot puller's CPU at full size, where a block is 10 MB and beyond the buffers' pool. At 2.5 MB the change gained nothing that could be measured.

What is left is 0.54 s for each 100 MB: the kernel 28%, copies 20% over ten places, and the spill 11%.

## A hot shard must have no gap

Its history is read up to the present, so a debt of t takes about t·e^(R/v), with R its writes and v the reader's rate. At full size no debt is ever paid, and the start itself made them:

| Gap | Now |
|---|---|
| The first registration began a second before its reader needed it, which stalled its node's stream | A hot shard starts with no slack |
| A reader of other tables kept a shard's start in the past | A reader counts only for its own tables |
| A second copy caught up from the past | A long catch-up of a new copy begins at the present |
| A leg moved to a puller that nearly had its history | Nearly is not enough for a hot shard |
| A node with slight writes took a full share of memory for feeds | Rates under 4 MiB/s count as alike |

[A quarter of the scenario](scenarios/hot-range-quarter.yaml), on three pullers of one core and five cores in all, never started in three runs. After these it started in 6.6 and 8.7 s, and read nothing from the store. **Its lag p99 was 19.7 and 20.4 s,** after the hot range jumped: every core was full, and slices are not cut anew while all pullers are slow.

Beginning every hot shard at the present failed. It left a gap of 179 ms, which was never repaired.

[The bug's page](bugs/hot-range-never-starts.md) has the runs at full size.

## A second page for a shard that fits one

The first run at full size that started took 217,000 pages for 150,000 shards. A page's room is planned from the largest recent page, and its rows were limited as soon as the estimate passed that room, if only by rounding. A shard that just filled its limit then took a second page to show that it had no more.
Only shards of 50 KB to 2 MB meet this. A first page now has an eighth of tolerance.

| One run each, on five cores | Pages | Going live, over the floor |
|---|---|---|
| 6,000 shards of 80 KB, before | 6,690 | 1.31 |
| The same, after | 6,020 | 1.14 |
| The eighth, cut to 72 s, after | 15,958 | 1.16. Earlier builds took 1.56 |

In that full run one part had no slot for 12 s, while the status spoke for a leg that was reading. It now speaks for a leg that has no slot, if there is one.
