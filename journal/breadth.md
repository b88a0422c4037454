# What grew faster than its work

We ran each operation at two sizes a factor of ten apart, and profiled whatever did not scale.
The commands and current figures are in [performance.md](../docs/performance.md#breadth). "Before" is commit 088f55a.
The machines were shared: the same build's CPU time varied by up to 1.6 times within half an hour, so smaller differences mean nothing.

## Fixed

| Case | Cause | Fix | Before | After |
|---|---|---|---|---|
| Deleting 450,000 shards: a bystander's worst lag | They were dropped in one hold of every node's mutex | 2,048 at a time | 1.29, 1.35, 1.59 s | 0.26 to 0.31 s |
| 1,000,000 ranges: lag p99 | Statuses, minima and a sort every 10 s walked every range under the feed's mutex | Walks leap through shards and ranges in turn | 1.15 s | 0.22 to 0.29 s |
| The same: row latency p99 | | | 0.92 s | 0.05 to 0.11 s |
| The same: listing it | | | 272 ms | 52, 70 ms |
| 5,000 connections: peak memory | A watermark wakes them all, and each then holds a 256 KiB write buffer | 64 KiB, and 4 KiB for reading | 2.4 GB | 1.2 GB |
| 5 million shards, resolved once a second: the watchdog | A shard one second behind looked held, and at that interval they all are | Go by how far behind it was when listed | 0.5 cores | Not in the steady profile |
| The same: scans for locks | After a start of over 30 s, each new shard looked held by a hidden lock | It must have been live for 3 s | 0.6 cores | Not in the profile |
| 20,000 consumers: worst lag | A read lock per cursor and block; wake-ups and status look-ups for healthy streams; more acknowledgements than etcd takes | Less of each, measured together | 2.6, 2.3, 1.8 s | 1.7, 1.5, 1.5 s |
| 10 million changes over HTTP | Reflection, and a second pass over the text | Changes are written by hand, and a test holds them to the library's text | 0.25 million/s | 1.6 to 2.1 million/s |

Two more were found by reading, and have tests but no timing. A snapshot's position listed every unscanned range, four times a
second; it is now an outline. A history page sent a message for each range in it.

Overload also found a bug. With 50,000 consumers the placement client once returned timestamp 0 and no error, so a
good acknowledgement was refused as being in the future, which ended its stream. Zero is now an error.

## Thousands of idle streams

We profiled `BenchmarkSmallSubscriptions` with the puller, the store and the consumers on two cores of a busy machine. A lone figure is one run.
At 2,000 streams the puller used 0.6 cores and the consumers 0.5. Most of that is gRPC and wake-ups: each second a stream has a checkpoint, a heartbeat and an acknowledgement.
Those are linear, and two cores are full at about 5,000.

| Case | Cause | Fix | Before | After |
|---|---|---|---|---|
| Opening 12,000 streams | A new cursor visits every block since its subscription began, 100 for each second. The longer the opening took, the more each cost: quadratic | A small block waits a tick more for each thousand watches, up to 100 ms | Half were open after 140 s, when we stopped it | All in 26 s |
| The same: the puller's CPU in reading the log | The same, and `spare.Put(nil)` allocated for each block | The same, and it no longer does | 33% | 5% |
| The same: in waking watches | Each is tested against each block | The same | 9 to 15% | 7% |
| 600 one-shard streams, two pullers, resolved once a second: the consumers' CPU | Half a second without progress was a stall, so each stream probed both pullers for half of every second | A stall must outlast the leg's usual gap | 15.7, 17.6 s | 9.3, 9.8 s |
| The same: the pullers' | | | 18.5, 20.9 s | 16.1, 16.5 s |

- **Fewer blocks did little below saturation.** The puller's cores went from 0.63 to 0.62 at 2,000 streams, and from 0.76 to 0.70 at 5,000, where the worst lag was 1.9 s before and 2.2 s after.
  The price is up to 90 ms of row latency, from 1,000 legs on one puller. An index from blocks to cursors would cost none, but needs an interval tree under the feed's mutex, and was not built.
- **12,000 streams still overload two cores:** the worst lag was 43 s. On eight, 50,000 had a worst lag of 50 and 144 s in two runs, and `88de958` had not finished after five minutes.
- **The probe figures are for a margin of a quarter over the usual gap.** With two-shard streams, whose gaps are uneven, it saved nothing, and the worst lag rose from 1.04-1.10 to 1.24-1.25 s.
  With the eighth that we kept, that was 1.07-1.09 s.

[many-consumers.md](many-consumers.md) replaces the slower blocks, and has 50,000 streams and more.

## Suspected, and innocent

- Listing is linear: 34 ms for 5,000 subscriptions and 339 ms for 50,000. So is creating them, whatever `followAssigned` costs.
- A quiet leg gets a message when its own shards advance, not at every tick.
- Each piece's monitor now wakes less than half as often. It made no difference that we could measure.
- A hot key's history is read at the store's scan speed.

## Left

- **A cold start of 5 million shards takes 9 to 13 times as long as one of 500,000,** and none of the fixes shortened it. The shards that are already
  live are resolved every second meanwhile, and the watchdog walks a node for as long as any of its shards is starting.
- **A snapshot of 4.5 million shards missed the 240 s that we gave it,** at 90%. It read about 7% in the first minute, while its shards
  registered, and then 23,000 shards a second. Counting the shards again for each look-up is quadratic, and was 5% of the puller's CPU.
- **A range costs about 10 µs to follow,** as each becomes a table entry until its shard is known. A million need 3 GB at the peak.

## A measurement that misled

Plain gRPC seemed to slow from 4.4 to 1.2 million changes a second with a larger backlog. The benchmark had already
allocated 3 GB for the text readers, which let the gRPC reader's garbage spread over fresh pages. Without that it reads 3.1 million.
