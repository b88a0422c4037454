# A tape of writes, and outlines for slow readers

The stand-in must judge two million shards, a million changes a second or 700 MB/s on 32 cores, beside 12 to 16 of pullers.
Two things were in the way. In a collapse its memory grew from 2 GB to 13, on its way to the sum of its send quotas. And it took too much CPU, most of all in a cold start.

**Memory is solved. The aim of half the CPU was missed:** nodes cost 0.55 of what they did for wide rows, 0.75 for small ones, and 0.83 in a cold start.

## Method

The machine's speed moved by a factor of two within minutes, and the first comparison of whole runs showed no gain at all.
So old and new nodes ran side by side in one store, on alternate node numbers, and each half's CPU was read from `/proc` every few seconds. Old is `6f63808e`, and new is `da407f6a`.

On an otherwise idle machine of 32 virtual EPYC cores, with the lab on 20, three runs each. All passed `safety`. Figures are cores for half of the nodes:

| Load | Old | New | Ratio |
|---|---|---|---|
| [Two million shards, a million changes a second](scenarios/cost-of-the-store.yaml), with second copies | 4.6, 4.5, 4.6 | 3.4, 3.4, 3.4 | 0.75 |
| Its cold start, in which the lab's cores were 99% busy | 8.6, 9.6, 9.5 | 6.9, 8.0, 7.9 | 0.83 |
| [700 MB/s of 1 KiB rows](scenarios/cost-of-wide-rows.yaml), with a hot range | 2.9, 2.2, 2.2 | 1.35, 1.23, 1.20 | 0.55 |

The cold starts took 53, 27 and 32 s. In the first run of wide rows the pullers fell behind, to a lag p99 of 8.4 s. The old nodes then held 3,328 MiB and the new 1,096.
A node of 10,000 shards has grown from 73 MiB to 86, for its tape. No full-size run had only new nodes.

On four cores shared with pullers, under a load average of 40 to 180, the gains were smaller: 0.78, 0.79 and 0.86 for small rows, and 0.77 and 0.75 for wide.

## The roofline

A node of that store makes 125 steps a second. Each sends 100 locks and commits, twice over, in three writes.

| For one step | µs |
|---|---|
| Three writes on loopback, which include the receiver's half of TCP | 60, measured |
| Waking and sleeping | 27, measured |
| Hashing, encoding and copying 50 changes, at an estimated 0.3 µs | 15 |
| Floor | About 100 |
| Old, and new, on the same shared cores | 480, 380 |

At full size a step took 360 µs, and now takes 270. By `perf`, of the new cost 41% plans and plays the tape, 16% is the kernel's sends, 19% gRPC and the sender, and 14% Go's scheduler and its polling.
So even free computing would leave 0.45 of the old cost. Half needs the stand-in's own HTTP/2 as well.

A registration costs about 65 µs, by the difference between the cold start and the steady state. The cold start's profile is flat: 16% reads catch-ups, and 46% is sends, gRPC and wake-ups.

## Each change

`BenchmarkSteps` has warm caches and no socket. The figures are ns a change, each pair from one minute:

| Change | Small rows | Wide rows | One hot shard |
|---|---|---|---|
| A tape in buckets of 8 ms, rows examined 64 at a time, and locks found from both ends of their list | 2,080 to **1,946** | 2,358 to **2,391** | 7,839 to 1,996 |
| Also buckets of 128 ms that are sorted once, writes to the tape prefetched, varints with no loop, and huge pages as in a real node | 2,792 to 1,159 | 3,037 to 1,618 | 7,784 to 1,220 |

The changes within each row were not timed apart. In whole runs on shared cores, as a share of the old cost:

| Change | Steady | Cold start |
|---|---|---|
| The tape, with both rows above | 0.79 | 0.85 |
| Also catch-ups that reuse their goroutine, a sender with no `select`, and the timer below | 0.78 | 0.79 |
| Writes of up to 256 KiB, for wide rows, by itself | 0.94, 0.96 | |

- **The first tape gained nothing**, but for the hot shard. It computed each version once, where the heaps had computed it five times. It then spent as much on scattering steps over 3,000 buckets, a cache miss each.
- **A wrong guess:** that cold caches were most of the old cost. With warm ones a change still took 2.7 µs of the 4.
- The hot shard had searched a list of 2,000 locks at each commit.
- A shard first looked ahead by its stream's mean rate, which would put 24 s of a hot key on the tape. It now goes by its own.

## What did not help, or was not tried

| Idea | Result |
|---|---|
| Sleeping on a `timerfd`, which leaves Go's monitor thread asleep (`2a6ca082`) | That thread fell from 4.4% to 1%, but nodes cost 0.96 and 0.99 as much when steady, and 1.02 in a cold start. Removed |
| Steps of 16 ms | Not tried. It would halve the sends, but larger batches are kinder to a puller |
| Encoding rows as their bucket is sorted | Not built. At most 5%, by the profile, and one more copy |
| Writing HTTP/2 frames from the step's own loop | Not built. It is worth about a fifth, and would replace the flow control and pings that the pullers are tested against |

## Slow readers

| Option | Verdict |
|---|---|
| Spill the queue to disk | The quotas of 200 nodes are 100 GiB, on a disk that the pullers share |
| Keep messages without their values | A quarter of the size, by arithmetic |
| Keep one position for a stream | Least memory. But what a stream gets depends on every registration, error and silence since, so those need a log and a second way to play it |
| Keep each step's row and time, and compute it again | Chosen: a fifteenth of the size for small rows, and the same bytes in the same messages |

A reader counts as behind by the age of its oldest message, 100 ms. By bytes, a healthy stream of wide rows would count after one step, and pay twice for every row.
With a puller paused for 32 s, until every shard was congested, an old node reached 1,678 MiB and a new one 98.
It is a bound and not a constant: a full quota of small rows takes 34 MiB. Resolved timestamps, clients' writes and `transaction` events are still kept whole.

## The same messages

The heaps sent a row's steps together, and put a shard that was due to look ahead before its turn. The tape sends each shard's steps in time order, so the digests of `TestANodeSendsTheSameBytesAtTheSameTimes` had to change.
The new ones were not taken from the new code. They come from `6f63808e` with three edits: a horizon of 1,000 s, one step for each turn of the heap, and ties broken by row. The tape matched all nine at its first run.
The counts of messages and of bytes moved by at most 0.1%.

After a pause of the node, writes now leave in slices of 250 ms, where one event used to hold all of a shard's.
