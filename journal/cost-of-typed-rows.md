# What typed rows cost at full size

`larkspur-tables.yaml` is Larkspur as 500 tables. Its goals are a lag p99 of 1.5 s, and 1.3 times the CPU of raw keys.
Its miniature passed, so we expected only the second goal to be hard. The first full runs broke the promise of 5 s.

All runs are on one machine of 32 cores, at a resolved interval of 1 s, and alternate with `larkspur.yaml`.

| | Lag p99 in the scan | Go-live | Pullers' CPU | Consumers' | The stand-in's |
|---|---|---|---|---|---|
| Raw keys, `b618f9d6` | 1.27, 1.27 s | 109, 109 s | 1,122, 1,131 s | 833, 863 s | 1,253, 1,286 s |
| The same on a contended host | 2.25 s | 128 s | 1,342 s | 997 s | 1,583 s |
| Tables, the same code | 5.99, 31.2 s | Not by 175 s | 1,575, 1,566 s | 1,833, 1,883 s | 1,977, 1,942 s |
| Raw keys, `541ea555` | 1.28, 1.27, 1.26 s | 109, 108, 108 s | 1,205, 1,120, 1,125 s | 894, 888, 881 s | 1,262, 1,227, 1,230 s |
| Tables, `a7414230` | 2.14, 2.01, 1.86 s | **Not by 175 s,** 146 s, **not by 175 s** | 1,263, 1,207, 1,237 s | 1,700, 1,794, 1,688 s | 1,737, 1,556, 1,740 s |

On `b618f9d6` a third run of tables passed its wall limit. The worst subscription was always the busiest plain gRPC one, whose rows one goroutine decodes.

The last two rows have the changes below, and their code differs only in sinks. Tables now keep the promise of 5 s, but **all three runs fail the scenario,** on the goals for lag and go-live.
The pullers take 1.05 to 1.10 times the CPU of raw keys, and the consumers 1.9 to 2.0 times, with the lab's checks. Only the second run delivered everything.

**In the first and third runs the new subscription never went live.** At the end it was "catching up" and 139 s behind. In the last 5 s, with the writers stopped, it fell 5 s further behind, and in the third run no row came at all.
Both runs also fail `drained`, and `no_silent_stall` with 20.6 and 17.0 s of no progress and no true reason. The cause has not been looked for.

## What was tried

| Change | Its own gain |
|---|---|
| Legs say that an update has a previous value, and leave the value out. They also pack keys and timestamps | Consumers get 0.93 times the bytes of the rows, from 1.39 in the miniature and 1.72 at full size. The two were measured together |
| A puller writes rows in the wire format, and builds no messages | 2.94 s to 0.80 s of a 15 s profile, at a tenth of the writes. One profile each |
| The decoder writes each value in place, where it returned one | 576-687 ns to 463-572 ns for a row of eight columns, in four alternating runs on a busy machine |
| The stand-in's encoder points to values, where it copied them | Lost: 585-849 ns to 785-951, since the row then escapes to the heap. Not kept |

We guessed that decoding was the cost. It is 13% of the consumers' profile. The lab's own check of each column is 18%, and generated code's parsing for six plain consumers 7%.

## What is left

A table's row waits until the definitions have resolved past it, so rows come in one burst for each resolved interval. Their latency p99 is 1.04 s, where raw keys have tens of milliseconds.
A read of TiDB's schema version at a fresh timestamp could release them sooner. [That was built later](reading-ahead.md).
