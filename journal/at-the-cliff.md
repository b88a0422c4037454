# Where the time goes at the cliff

An independent check of `5f0f7990` found three full-size runs that went over a cliff, each with 200,000 to 430,000 reads of the store's history. None was traced.
Before choosing what to speed up we played the same seeds on `5279afcc`, which has [the changes for a lost backlog](lost-backlogs.md) and [relief by rule](relief-by-rule.md).

Each is one run on a Xeon of 32 cores: 12 for three pullers, and 20 for the lab. Other work had what they left idle. All were valid, and no row was wrong.
A scan's limit is the busiest node's pages of 80 ms on its six slots. A catch-up's is 0 s, since a slice's changes could follow as soon as its rows are sent.

| Run | Phase | The limit | Half | 90% | Last | Until the 90% | Why the last was last |
|---|---|---|---|---|---|---|---|
| `hot-range`, seed 88006 | Scan, by node | 71.5 s | 81.5 s | 83.5 s | 84.5 s | Slots 88% pages, 2% catch-ups, 10% waiting. Pullers' cores: 5.6 in programs, 3.2 in the kernel, 1.0 on disk, 2.0 idle | No tail |
| | **To live** | 71.5 s | | | **85.8 s, 1.20 times** | | |
| `larkspur-zones`, seed 88005 | Scan, by node | 100.8 s | 130.5 s | 130.5 s | 130.5 s | Slots 80% pages, 20% waiting. 5.2 in programs, 1.2 in the kernel, 0.1 on disk, 5.3 idle | No tail: all nodes wait for the pullers |
| | Catch-up | 0 s | | | 17.4 s | Slots idle. 6.9 in programs, 2.0 in the kernel, 0.2 on disk, 2.8 idle | More work: one consumer reads 130 s of changes |
| | **To live** | 100.8 s | | | **147.9 s, 1.47 times** | | |
| `pullers-fail-tables`, seed 88004 | Scan, by node | 100.8 s | 133.7 s | 134.2 s | 134.2 s | Slots 78% pages, 7% catch-ups, 15% waiting. 4.2 in programs, 1.2 in the kernel, 0.1 on disk, 6.4 idle | No tail. Four faults fall in it |
| | Catch-up | 0 s | | | 35.1 s | Slots 21% catch-ups, 78% waiting. 6.0 in programs, 1.7 in the kernel, 0.1 on disk, 4.1 idle | Waiting for history: the watermark stood for the first 20 s, after a puller's stop |
| | **To live** | 100.8 s | | | **169.2 s, 1.68 times** | | |

| Run | Watermark lag: typical, slowest 1%. The limit is 1 s | Commit to receipt. The limit is 15 ms | Streams to the store | The fullest disk | Promises missed |
|---|---|---|---|---|---|
| `hot-range` | 1.05 s, **12.6 s** | 25 ms, 11.3 s | 90 | 10.4 of 16 GiB | Lag, and the scan cap |
| `larkspur-zones` | 1.07 s, 1.39 s | 25 ms, 0.72 s | 182 | 5.5 of 6 GiB | The scan cap |
| `pullers-fail-tables` | 1.05 s, 3.0 s | 24 ms, 1.8 s | 29,530 | 5.5 of 6 GiB | None |

What that says, beside the guess that lost logs explain all three:

- **The hot range lags with no read of history.** One part fell behind for 25 s, just after the range jumped for the second time, and then recovered. So something else tips it, and lost logs can only be what kept the release from recovering.
- **Both newcomers now go live, but with the disks full.** A slightly slower scan would lose a log.
- **Most of the excess is in the scan:** 30 of 47 s with zones, and 33 of 68 s with faults. Keeping every log can win about 20 s of the latter, and none of the former.
- **The scan cap was passed in the cold start,** by registrations, with 105 and 101 ms of waiting work against 100. It is not history's doing.
