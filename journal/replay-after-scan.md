# Replay from the log or from the store after an initial scan

## The problem

A snapshot is as of its start. When a slice's scan ends, the consumer is owed every change since, up to 100 s of them at Larkspur's size.
Either the puller kept them, or the store is asked for them.

## The options

- **From the log** (`28156c0`): the log keeps everything since the start, on disk if need be. What falls off is read from the store.
- **From the store** (`65971c3`): the log keeps nothing for a scan. Each finished slice reads its history, a registration for each shard.
  These are due within 5 s, so that they pass the other slices' pages.

## Figures

A fifth of Larkspur, seeds 2 and 3; the method is in [scheduler.md](scheduler.md#how-these-pages-were-measured). Each pair of runs shared a machine.

| | From the log | From the store |
|---|---|---|
| Go-live, s | **110, 108** | 120, 125 |
| Over the scan floor | **1.09, 1.08** | 1.19, 1.24 |
| Standing lag p99, s | 0.64, 0.63 | 0.63, 0.74 |
| Standing row latency p99, ms | 36, 35 | 38, 83 |
| Store's CPU, s | 294, 272 | 293, 320 |
| Pullers' CPU, s | 406, 380 | 366, 393 |
| Pullers' CPU over the store's | 1.38, 1.40 | 1.25, 1.23 |
| Largest disk, GiB | 0.98, 0.92 | **0.01, 0.02** |
| Largest puller, MiB | 859, 861 | 756, 820 |

The CPU totals differ by no more than the machines drift. Their ratio says that work moves from the pullers to the store.

## The choice

The log. It goes live 10 to 17 s sooner, and spares the store a second visit to every shard. The lab's store makes that visit
cheap, at 2 ms and only the missed versions; no dearer one was measured.

The price is disk: the write rate of a puller's slices, standbys included, times the length of the scan. At Larkspur's full size that was
5.2 GiB of the 6 allowed, which is the log's whole share. So the other option is not gone. It is what happens when the disk is too small,
as in [the baseline](baseline.md), and it costs only time.
