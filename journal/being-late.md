# Being late must cost nothing more

## The problem

[A burst left pullers behind for good](bugs/burst-never-recovers.md), and [a large cold start never ended](bugs/threefold-never-starts.md). The cause was feedback. A late puller did more work for each change, and its heartbeats waited behind that work, so its readers left for an heir that was as late.
This page is about the data path. Others have [those who are behind](those-behind.md).

Local figures are from a busy machine of Xeon cores, and are one run each unless they say otherwise. *The small burst* is `overload/burst-then-collapse.yaml` at two fifths of its size, with a rival on each puller's core.
*The single puller* has one core and 125,000 shards. Its start has 190,000 changes a second, and its burst goes from 120,000 to 330,000 for 9 s.

## What grew with lateness

| Cost | Why it grew | Now |
|---|---|---|
| The watchdog | It judged shards by the store's clock, so it examined every shard of a late stream | It uses the stream's time |
| The frontier | Uneven nodes gave it a step for every few shards | At most 512 held ranges. Beyond that a leaf has one step |
| A leg's filter | Any progress by range had every change compared with it | Only changes up to the progress at which keys were attached |
| The same, in a start | Catch-ups put a few old changes into every block | Such a block indexes its timestamps, and cursors skip them |
| Reads of the disk | Large blocks outgrew the pooled buffer | It grows within the pool |
| Reads of the store | A leg that ended before its first watermark was taken to owe all up to the present | It owes only up to the log's next stamp |

`BenchmarkChange` in `internal/capture/feed` has the first two. These are nanoseconds for a change, in three alternating runs:

| | Fresh | 30 s late |
|---|---|---|
| `db71d80d` | 1,234, 1,334, 1,263 | **2,608, 2,630, 2,870** |
| Now | 1,334, 1,276, 1,733 | 1,357, 1,310, 1,518 |

The filter took 9.6% of the single puller's start, and no longer shows in its profile.

## Turns

One reader for each processor applies a message at a time, and nothing else needs a turn. The stream that is furthest behind goes first, so nodes stay level and the backlog stays at the store.
Yielding alone would leave every reader runnable, and each step of a heartbeat would wait for all 200.

| Design | Longest lag |
|---|---|
| The small burst, as it was | 50 s, and rising |
| With the costs above bounded, and turns handed from reader to reader | **50 s, and rising** |
| A reader also yields once a turn has been handed on for 2 ms | 3.6 s |
| The single puller's burst, with that and [fewer blocks](#work-expands-to-fill-the-processor) | **10.8, 9.0, 9.3 s** |
| Yielding after 0.5 ms; after 0.15 ms | 10.5 s; 3.9 s |
| **Yielding after 0.4 ms of work with a turn, handed on or not** | 3.0 s |

Both failures were Go's scheduler, and a dump of the goroutines showed each at once.

- A goroutine that is handed a turn runs next, and on its waker's time. Two readers thus kept the local queue from ever emptying, and whatever the network had woken waited in the global one for seconds. Calls to etcd timed out.
- Readers that only just kept up never queued, and so never yielded. gRPC lets a leg write 64 KiB each time that it runs, so heavy legs fell 9 s behind a fresh feed. Shorter slices hardly helped, since those readers were not counting any.

Turns hide an overload from Go's own measure of waits, so the governor is also told how long readers have stood in line.
The first version ranked a stream by any row that it had brought. A catch-up overtakes the node's queue, so that put a late stream last.

## Work expands to fill the processor

With turns, `overload/start-never-ends.yaml` still did not end in four runs of four. Streams were only 0.1 s late, yet registrations fell to a few hundred a second.
The puller still made 50 blocks a second, and every leg sent a message for each. Its answers waited behind those, so every [window of registrations](registration-window.md) shrank to one, and each registration then took two system calls of its own.

So a puller whose readers wait makes ten blocks a second, and its windows do not shrink meanwhile.

| The single puller's start | Seconds |
|---|---|
| With turns alone | Not within 25, at 91,000 shards |
| With fewer blocks, and no filter | About 20 |
| And windows that hold | 14.7. Later, beside a test suite, 27.8 |
| And yielding by work | 11.5, just before that 27.8 |

At full size that scenario then started in [four runs of six](bugs/start-on-nearly-full-pullers.md). An attempt to measure each of these changes alone was lost to a busy machine.
A window that holds could send heavier catch-ups than it was sized for. The work that waited at a node was 35 to 76 ms in these runs, where the promise is 100.

## Not built

| Idea | Why |
|---|---|
| Registrations that queue as ranges | In full-size starts the router took 5 to 8% of the pullers' CPU, and tickets under half of that. Writing single registrations took 17%. A start of 400,000 shards ran at the bound on wakes |
| Reading a node that has many catch-ups only once a tick, and resting between writes | Writing fell from 17.9% to 16.5%, in one run of two million shards |
| Probes and statuses from a summary | Nothing holds the feed's mutex for long, and with turns at most one reader for each processor waits for it |
| Deleting the longer rests of a [crowded](crowding.md) puller | Without them `scenarios/scan-then-overload.yaml` in this folder was fresh 45 s after its puller was killed, and with them not yet, in one run each. But they now serve a full link too, which was not tried without them |
| Cutting large blocks into several | With turns a block is cut at 2 MiB or at the next tick |
| Fast paths for decoding a change | They saved under 20 ns a delivery, and the benchmark's noise was as much |
| Running on fewer processors while the load is light | A prototype saved a tenth. But the governor, the second copies and the turns all measure against the number of processors |

## The steady price

Larkspur's pullers used 3.9 cores when steady. Reading the nodes took 40%, legs 10%, gRPC's writers 12%, Go's scheduler 9%, the sorter 5% and statuses 4%. No function but `memmove` had over 4% by itself.
Counting a leaf whose shards are all alike without a visit to each took `BenchmarkCountOfScatteredRanges` from 3.2, 3.8 and 3.7 ms to 2.1, 2.6 and 2.3. That is about 1% of a puller. Nothing else was gained, so the goal of 600 s stands far off.
