# What tips a run over the cliff

Two loads fit their pullers by arithmetic, and yet their lag could run away. We traced both, with a line each second from each puller on its CPU, gates, log and latest leg.
Five loops were found and cut. **Neither load is yet safe:** [the hot range](bugs/hot-range-goes-over-a-cliff.md) and [the burst](bugs/limp-in-a-burst-lags.md) are still open.

The Xeon has 32 cores, which other work shared. The EPYC has 32 and ran nothing else, and its disk takes less than the logs. All builds but the first had the trace, and each line is one run.

## Where the time goes

The limits are counted as [before](at-the-cliff.md). The lag's is 1 s.

| Run | Phase | The limit | Half | 90% | Last | Until the 90% | Why the last was last |
|---|---|---|---|---|---|---|---|
| `hot-range` 88006, Xeon, with all but the last changes | Scan, by node | 71.5 s | 84.3 s | 85.3 s | 87.3 s | Slots 86% pages, 14% waiting. Pullers' cores: 5.8 in programs, 2.7 in the kernel, 0.1 on disk, 3.2 idle | No tail |
| `churn-in-a-burst` 88007, Xeon, `5279afcc` | Scan, by node | 100.8 s | 135.2 s | 136.2 s | 147.7 s | Slots 76% pages, 7% catch-ups, 17% waiting. 7.7 in programs, 2.5 in the kernel, 0.2 on disk, 4.5 idle | Not traced. Five faults fall in it |
| | Catch-up | 0 s | | | 27.9 s | Not recorded | One consumer reads the burst |

In `hot-range` a puller takes in 0.5 to 1.2 GB/s, so its memory holds 1.2 to 2 s of changes. Of its CPU, 24 to 33% copies memory and 29% is in system calls, 8% in writing the log.
So there is little between a stream that is fresh and one that needs the disk, or the store.

## Every run

| `hot-range` | Build | Machine | Lag p99 | What happened |
|---|---|---|---|---|
| 88006 | `5279afcc` | Xeon | 12.6 s | One leg starved behind the newcomer. No history was read |
| 88006 | `5279afcc` | Xeon | 1.96 s | Passed |
| Harder: 130,000 hot changes a second, and three jumps | `5279afcc` | Xeon | 98 s, never started | Giant blocks, and whole blocks lost |
| Harder | In between | Xeon | 63 s | A leg starved. The shared disk filled, and ended it. In another, the trace crashed at 53 s |
| Harder | `d19a83cf` | EPYC | Never started | |
| Harder | `133a8662` | EPYC | 73 s | The scan cap failed too |
| 88006 | `133a8662` | EPYC | **113.9 s**, and 110.1 s for the others | The kernel held up all three logs from 26 s. The hot range's reader stalled at 35 s, and the others at 39 s |
| 88006 | Just before `47a86955`, writing back at 150 MB/s | Xeon | 1.32 s | Met every goal. Live in 1.23 times the limit |
| 88006 | `47a86955` | EPYC | **24.0 s** | Only the hot range's reader missed its goal, and it recovered at about 70 s. The newcomer was never live |
| 88011 | `47a86955` | EPYC | 1.28 s | Met every goal. Live in 1.13 times |
| 88006, first 65 s | `47a86955` | EPYC | No leg was 2 s late | |
| 88006 | `5f457395` | EPYC | Unknown | Cut off after 300 s with no report, where a good run takes 160 s. Count it as a failure |

| `churn-in-a-burst` | Build | Machine | Lag p99, and most | Live, over the limit | Streams to the store |
|---|---|---|---|---|---|
| 88007 | `5279afcc` | Xeon | 8.1 s, 9.2 s | 1.74 | 175,920 |
| 88008 | `d19a83cf` | EPYC | 3.3 s, 4.3 s | 1.44 | 732 |
| 88007 | `133a8662` | EPYC | 2.2 s, 3.3 s | 1.56 | 833 |
| 88009 | `5f457395` | EPYC | **6.8 s**, 7.8 s | 1.37 | 361 |

All four are invalid, since the lab's 17 cores were over 95% busy. A fifth ended on a full disk. The first was on another machine, and [logs that follow their slices](logs-follow-slices.md) came in between, so the gain is not these changes' alone.

## What each change gains

No change was played alone at full size. These figures come from tests and models.

| Change | Alone |
|---|---|
| [Catch-ups in blocks of 16 MiB](bugs/long-catch-up-ends-other-streams.md) | Not measured |
| [A slow disk loses slices, not blocks](bugs/slow-disk-costs-every-slice-its-log.md) | With a disk that takes two thirds, the light slices lose nothing |
| [A late leg pays for a whole batch](bugs/late-stream-starves-among-newcomers.md) | Its part of the gate's rate rose from 0.12 to over 0.5 |
| [The heaviest slices change heirs first](bugs/recut-registers-what-it-should-shed.md) | A jump registers 16% of the shards, not 42%. Looser thresholds gave 13 and 11%, and were not kept |
| [A share comes back after 20 s](bugs/short-limp-costs-minutes.md) | Relief's model fails on 9 of 2,000 days, and did on 10 before. It was 7 while one check without room was enough for a try |
| [A second stream for `high`](bugs/full-feed-delays-every-priority.md) | Lag p99 of 1.16 s behind a burst, where it was 34 to 57 s |

## Wrong guesses

- That relief's recuts tip the hot range. It stored shares of 0.5 for sound pullers in one run, which passed. The worst runs turned on the disk.
- That the load's samples were stale, that spare blocks were not reused, or that the list of hot shards raced with a recut. None was so.
- That a smaller copy would show the cliff. On six shared cores each was only starved of CPU.

## What stands in the way

- **The disk.** The scenario's arithmetic counts only CPU. A newcomer's position sends every change to the disk, though its legs have read most of them.
- **Reads of history are not held back by a slow disk,** though they write to it. Nor does removing a file leave the path of new changes.
- **Why quiet readers stalled wholly** in the run of 114 s was not traced. It did not show in the one bad run since that left a report.
- **The lab** needs more than 17 cores for a million changes a second.
- A burst that [fills a node's memory for feeds](bugs/burst-behind-a-backlog.md), and a puller that [loses packets](bugs/slow-puller-keeps-its-keys.md), were not worked on. An exit of over 60 s after SIGTERM did not show: in the burst they took 24 to 27 s.
