# Where a puller's CPU goes

## The problem

Larkspur cost its three pullers 1,185 CPU seconds, and the goal was 600. One puller could not hold 3 million small changes a second, or 800 MiB of wide rows.

Shares below are of `perf` profiles, with the kernel. A machine's speed varied by a fifth between runs, so totals are given beside the store's CPU in the same run, which did not change.

**The goal was missed.** These are whole runs of `larkspur.yaml`, in turn on one 32-core machine. Each build ran with its own lab, since the Go client's protocol has changed.
In a run marked † the host withheld over 50 core-seconds; in the first, 748.

| | `1092ed5` | `92e84f1` |
|---|---|---|
| Pullers' CPU | 1,400†, 1,302†, 1,289 s | 1,239†, 1,216†, 1,161 s |
| The store's CPU | 1,639†, 1,490†, 1,395 s | 1,515†, 1,488†, 1,389 s |
| Lag p99 | 2.63†, 0.52†, 0.51 s | 0.51†, 0.50†, 0.51 s |
| Row latency p99 | 1,163†, 52†, 28 ms | 31†, 33†, 26 ms |
| Go-live, over the floor | 1.34†, 1.14†, 1.10 | 1.10†, 1.10†, 1.08 |
| Cold start | 18.2†, 7.9†, 6.3 s | **10.8†, 9.9†, 9.7 s** |

So the gain is 7 to 10%, and the cold start is slower, which was not traced.
Against [`baseline`](baseline.md) on one lab, with one puller of eight cores, every consumer through the gateway and one run each: 691 s against 725, lag p99 0.52 s against 0.71,
rows in 38 ms against 67, go-live 1.17 against 1.23, and 4.9 GiB against 3.6.

## The roofline

What a whole run of 180 s must do, at the prices that these 32-core virtual machines charge. It is arithmetic on measured prices.

| Work | Amount | Price | Seconds |
|---|---|---|---|
| Bytes in: two copies of the feed, and pages | 78 GB | 6 GB/s | 13 |
| Bytes out | 97 GB | 2.7 GB/s | 36 |
| The log, written to disk during the scan | 13 GB | 2 GB/s, or 0.6 where the memory is untouched | 7 to 22 |
| Socket reads: each node flushes to each puller every 8 ms | 4 million | 15 µs, with the acknowledgement | 61 |
| Socket writes: a leg a tick, and two for each page | 3.3 million | 17 µs | 57 |
| Decoding rows | 290 million | 0.125 µs | 36 |
| Cache misses of rows: eight a change | 1,200 million | 17 ns, when they overlap | 20 |
| Cache misses of rounds: two for each listing of a shard | 1,800 million | The same | 31 |

That is about 270 s. Waking threads is not in it: the three switch 32,000 times a second, and Go's scheduler with its futexes and polling is an eighth of the profile.
A message is handled by a thread that has just woken, with nothing in its cache. **So no part is large, and every part is two to four times its price.**

## What each change gained

| Change | Measured on | Before | After |
|---|---|---|---|
| Status queries use each leaf's minimum ([latency.md](latency.md#a-status-query-held-up-the-rows)) | Larkspur's scan | 5.1% | 1.9% |
| A round leaves shards at rest alone: the roster holds their timestamps in one array | The same: rounds, with sweeps and minimums | 17.4% | 12.5% |
| Locks are indexed through themselves, not by a Go map | `many-rows.yaml` at a million a second; with the next row | 88 s | 77 s |
| Fields are decoded in the order in which they are written | `BenchmarkBatch` | 205 ns a row | 125 ns |
| A shard's record of commits is read ahead with the rest | Larkspur's scan: judging commits, and the reading ahead | 5.7% | 3.8%, on another machine |
| The log takes each node's buffer, not a copy | 800 MiB/s, cold start: publishing | 8.1% | Under 2% |
| A block goes to disk in one write, not in 32 KiB | ext4 alone | 0.9 GB/s | 2.0 GB/s |
| A catch-up's rows are sorted by place, and held in reused buffers | 800 MiB/s, cold start | 3.4% and 8.2% | Each under 3% |
| A large block is filled on several cores | The same: the one goroutine that sorts | 0.93 cores | 0.39 |
| gRPC's buffers are not zeroed | Not measured alone | | |
| A node's pending registrations go in one write | Larkspur's cold start | 13% | Not measured alone |

With [the feed's own reader](pacing.md), and before the reused buffers and the parallel fill, these took `many-rows.yaml` at a million a second from 88 and 93 s to 58 to 66 s in eight runs, beside a store that took 129 to 148.
On [third.yaml](scenarios/third.yaml) they took the puller from 0.58-0.61 of the store's CPU to 0.52-0.56.

## Wide rows

Cycles were not the limit. A virtual machine writes about 600 MB a second to memory that it has not touched, and one goroutine did all of that for the log.
A cold start must also go well above the live rate, since the shards that wait for their turn owe more each second. Below that it never ends, and the consumer falls off the log.

Blocks are now filled in parallel, which with the reused buffers of catch-ups took the run from never starting to passing, and their memory is reused.
On a quiet 32-core machine, as its first run, 800 MiB/s then had a longest lag of 0.97 s and a p99 of 0.26 s. Three million small changes had 0.26 s on 3.2 cores.

Reuse did less for Larkspur than was hoped. A gateway's own legs must now copy what they keep, and at first half of the blocks found no spare of their size: a puller allocated 72 MB a second, against 74.
Blocks now take the best fit, which was not measured alone.

## The collector and huge pages

Both were to go unless they gained something alone. `larkspur.yaml` cut to 100 s, one run each, in this order on one quiet 32-core machine. Blocks were not reused yet.

| When a collection begins | Huge pages | Row latency p99 | Pullers' CPU, and over the store's | Largest puller |
|---|---|---|---|---|
| At four times the heap that has pointers (the machine's first run) | Yes | 145 ms | 842 s, 0.79 | 1.5 GiB |
| **At five times the live heap, less an eighth** | **Yes** | **26 ms** | 803 s, 0.80 | 2.3 GiB |
| At four times the heap that has pointers | No | 119 ms | 852 s, 0.84 | 1.3 GiB |
| At five times, by the runtime | No | 112 ms | 844 s, 0.84 | 2.4 GiB |
| At twice, by the runtime: Go's default | No | 51 ms | 839 s, 0.83 | 1.5 GiB |
| At five times, by the runtime | Yes | 111 ms | 779 s, 0.79 | 2.4 GiB |

Both stay. Huge pages save 5% of the CPU in each pair, and only rare and early collections meet the goal of 50 ms.

## What was tried and dropped

| Idea | Result |
|---|---|
| A field reader that keeps its state in registers | 150 ns a row. The calls and the dispatch were the cost |
| Decoding with no call at all, for one order of fields | 75 ns, but that order is the encoder's choice |
| The dense roster, alone | No gain that a run could show. Its time moved to the table's cells, which each round takes from the publisher's core at 108 ns each, until those misses were overlapped too |
| Dropping old values from prewrites while nobody wants them | It halves what a lock holds. But the first subscription that wants them would then fetch its history again at each open transaction's commit |

## What is left

A profile of the scan at `aaf72af`, in which the three pullers used 8.2 cores of a fresh machine:

| Share | Work | What might shrink it |
|---|---|---|
| About 25% | Pages: a gRPC call each, four messages between pullers for its slot, and sending | One stream of reads to a node. A slot's receipt could wait for the next report |
| 13% | Rounds, and each leg's minimum | One timestamp for all of a node's shards that are in step. It needs a tolerance, since TiKV gives its slowest groups their own minimum |
| 12% | Rows | |
| 11% | Go's scheduler | Reading every node once a tick, at a cost in latency |
| 11% | Reading and decoding the feed | |
| 9% | The log on disk, mostly first touches of the page cache | Not keeping the standby's half |
| 9% | Sending changes | A longer tick |
| 3% | Sorting | |

Standbys are half of the rounds, the rows, the reading and the log, or about a quarter of it all. [Feeding them from their owner](standby.md#a-standby-fed-by-its-owner) lost on failover time.

## With one copy, and cheaper pages

**The goal of 600 s is still missed.** These are whole runs of `larkspur.yaml` at `0ed94fe`, in turn on a quiet 32-core machine. In the one marked †, the host withheld 547 core-seconds.

| | Blocks of 10 ms | Blocks of 20 ms |
|---|---|---|
| Pullers' CPU | 975†, 906, 954 s | 850, 895, 896 s |
| The store's CPU | 1,258†, 1,107, 1,170 s | 1,096, 1,200, 1,199 s |
| Consumers' CPU | 885†, 808, 793 s | 632, 687, 692 s |
| Row latency p99 | 59†, 23, 24 ms | 34, 33, 34 ms |
| Lag p99 | 0.52†, 0.49, 0.50 s | 0.51, 0.51, 0.51 s |
| Go-live, on a floor of 101 s | 110†, 107, 107 s | 107, 107, 107 s |

`c298870` took 1,166 s on another machine. The store has less to send now too, so its CPU no longer corrects for that. [Pages](page-costs.md) gave a few per cent, and the rest is put down to one copy.

The longer block is `PublishInterval` doubled and `ticksPerStamp` halved. It saves the pullers 6%, and consumers 15%, for 10 ms on every row.
It was left out: it comes nowhere near the goal, and `wide-rows.yaml`, whose blocks would reach the publisher's bound of 16 MiB, was not run with it.

A profile of the scan in [third.yaml](scenarios/third.yaml), on 8 cores, still has no large part. Its hottest function outside the kernel is `memmove`, at under 5%.

| Share | Work |
|---|---|
| 26% | The nodes' feeds: 8 to read and decode, 11 for rows and 6 for rounds |
| 23% | Pages |
| 23% | Sending: half in the legs, and half in gRPC's writer and the kernel |
| 12% | Publishing: each leg's minimum, sorting, and the log on disk |
| 6% | Go's scheduler and collector, outside the above |

Reaching 600 s needs a third off each of them.

## After ticks, frames and direct pages

Those took Larkspur's pullers from about 1,150 s to 860, both with second copies, where the prototypes had promised a third or more. These are 15 s of one puller of `897beeff`, at full size and in mid-scan.

| Share of its CPU | `larkspur.yaml` | `terabyte.yaml` |
|---|---|---|
| Feeds: reading and decoding | 16% | 5% |
| Feeds: joining rows, and rounds | 20% | 3% |
| Sorting the log's blocks | 5% | |
| Pages: reading and decoding | About 10% | 19% |
| Pages: leaving out other parts' keys, and rows that have changed | | 15% |
| Packing | 6% | 10% |
| gRPC's writes | 11% | 23% |
| Within all of those, system calls | 22% | 30% |

The prototypes had one copy. Two fifths of Larkspur's CPU is now work that a standby repeats, so a standby that kept the store's messages undecoded would save up to a fifth.
The terabyte's pullers moved 0.33 GB for each second of CPU. Its snapshot is rolling, so each row is also looked up among the keys that have changed, which `snapshot-speed.yaml` does not measure.
