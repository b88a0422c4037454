# One leg for a stream's light slices at one puller

## The problem

A stream had a leg for each slice, and each puller owns four. A leg's message cost about 28 µs at the puller and 44 at the consumer, whatever it held: a wake-up, a cursor's read, a write on its own connection, and three goroutines at the other end.
In a profile of 60,000 changes a second to 30 subscriptions, legs and their writes were 41% of the pullers' CPU.

## Options

| Option | Outcome |
|---|---|
| One connection for all legs, written once a tick | A prototype gave 1.03 of the pullers' CPU, or 0.86 when corrected by the store's. The legs stay separate above the socket |
| Many legs inside one gRPC stream | Not built. It saves what the first does. A piece may be held up alone, behind a schema change or a refill, so each leg would need a credit of its own beside HTTP/2's |
| One slice for each puller | A prototype gave 0.86 and 0.71 for the consumers. A lost puller's load would all go to one heir |
| One leg for each puller, always | Not built. Snapshots would lose their four connections, and choosing a puller is by slice |
| **One leg while nothing is wrong** | Chosen |

The merge could already hand progress from some pieces to others, for a recut. Joining uses that, and the puller only learns to serve several spans.
A joined piece never chooses a puller. Where another would probe, it separates, and its members go on from the silence and the stall that it had seen. So trouble runs the code that it ran before, and as soon.

A new leg repeats what is above the watermark, and the reader drops that. So a join must be earned: by 100 messages in a row, and by four times as many after each join that did not last. An idle leg takes over a minute for that.
Heavy pieces stay apart. At Larkspur's load one busy slice fills a message, and a network may limit each flow.
If such a limit is lower still, the changes come later and later, and that separates the pieces.

## What it gives

Three pullers, six nodes, 12,500 shards and Larkspur's 30 subscriptions, with a tick of 10 ms, all on four cores. Cores in use, in alternating runs:

| Changes a second | | Before | Joined |
|---|---|---|---|
| 60,000 | Pullers | 1.50, 1.50, 1.45 | 1.40, 1.43, 1.37 |
| | Consumers, with the checker | 1.29, 1.31, 1.32 | 1.10, 1.10, 1.08 |
| | The pullers' writes a second | 14,800 | 10,200 |
| 15,000, to 24 subscriptions | Pullers | 1.26, 1.35 | 1.22, 1.13 |
| | Consumers | 0.84, 0.91 | 0.76, 0.66 |

At the higher load the cores were full, and rows' p99 was 120 to 200 ms before and 110 to 540 after. At the lower it was 29 and 47 ms before, and 35 and 27 after.

With the tick of 20 ms and 40,000 changes a second:

| Pullers | Their cores, apart | Joined | The consumers', apart | Joined |
|---|---|---|---|---|
| 1 | 0.46, 0.43, 0.44 | 0.41, 0.34, 0.41 | 0.57, 0.53, 0.53 | 0.48, 0.41, 0.51 |
| 8 | 1.86, 1.76, 1.87 | 1.60, 1.72, 1.82 | 1.20, 1.14, 1.18 | 0.97, 0.96, 1.01 |

So at this light load eight pullers still take over four times the CPU of one, where the goal was 1.6. They keep a second copy, and a narrow subscription has only one slice at each, so nothing to join.
Their profile is flat: legs and gRPC's writers 28%, Go's scheduler 21% and the feeds 12%.

Two small changes to the reader came after. It trims its record of delivered changes by message, which took a change from 78–88 ns to 59–75 (`BenchmarkRecord`), and gRPC no longer zeroes its buffers.
Together they are within the noise of a busy consumer's CPU: 0.72, 0.72 and 0.79 cores before, and 0.70, 0.80 and 0.79 after. The lab's checker is about 45% of that.

Failover is as quick. These are the longest lags at 15,000 changes a second, in two runs each:

| Fault | Apart | Joined |
|---|---|---|
| A frozen puller | 0.75, 0.72 s | 0.77, 0.76 s |
| A puller cut off from two nodes | 0.78, 0.74 s | 0.82, 0.73 s |
| A killed puller | 0.24, 0.24 s | 0.24, 0.24 s |

In `paths/thin-flows.yaml` the lag p99 was 0.25 s apart and 0.28 s joined, in one run each.

## What we nearly missed

- A watch was woken by any block that touched its span. A joined span includes other slices, so an idle leg would have woken at every tick. Watches now have a span for each slice.
- A joined piece's progress seems to cover the keys between its spans. It is therefore separated before any recut that changes a member.
- The simulation's faults are so frequent that pieces joined only twice in 60 seeds. With the thresholds at 1 message and no wait, and six slices, they joined 9,000 times, and every seed passed.
