# The scheduler's rule

## The problem

A new subscription needs a page from each of 450,000 shards. A shard that changes leader needs one 2 ms registration,
and holds back every watermark over it until then. Both take the same slots. The rule must let recoveries pass a scan,
and still start every page within ten minutes when errors never stop.

## The options

| Rule | Commit | A free slot goes to |
|---|---|---|
| First in, first out | `1350f29` | The task submitted first |
| Strict priority | `13f1b50` | The most urgent class |
| Plain aging | `69d42fe` | The task due first; a recovery is due at once, and every page 60 s after acceptance |
| **Chosen** | `28156c0` | The longest overdue, with pages' due times spread over eight minutes, and one slot on demand for recoveries ([details](../docs/internals/scheduler.md)) |

The product also creates a scan's tasks lazily, and gives each puller a spare slot for registrations. Either hides part of
what a bad rule does, so the three plain rules have neither: every page is queued at acceptance. The comparison is
therefore of whole designs, and not of `pick` alone. It changes the client too, so build the lab from the same commit.

## How these pages were measured

This holds for [standby](standby.md), [scan cap](scan-cap.md), [delivery](deliver-at-commit.md), [log storage](log-storage.md)
and [replay](replay-after-scan.md) too. Each alternative sits on `28156c0`, and runs with
`fairfeed-lab run SCENARIO --set seed=N --puller-bin BUILD`. Every run passed `safety`. A cell lists one figure for each run.

Most runs use [Larkspur cut to a fifth](scenarios/larkspur-fifth.yaml), which keeps each node's load and the scan floor of
100.8 s, alone on an 8-core AMD EPYC virtual machine. The same work cost up to 60% more CPU on one machine or at one
time than another. Where CPU is compared, the store's is given beside it as a yardstick.

## Larkspur, a fifth

Seeds 1 and 2, and also 3 for the chosen rule. Lag is the worst standing subscription's p99 from 10 s to 130 s.

| Rule | Lag, s | Go-live, s | Plot |
|---|---|---|---|
| First in, first out | 101, 102 | 116, 120 | [lag](plots/larkspur-fifth-fifo.svg) |
| Strict priority | 0.64, 0.65 | 114, 115 | [lag](plots/larkspur-fifth-strict.svg) |
| Plain aging | 52, 52 | 113, 113 | [lag](plots/larkspur-fifth-aging.svg) |
| **Chosen** | 0.63, 0.64, 0.63 | 109, 110, 108 | [lag](plots/larkspur-fifth-chosen.svg) |

First in, first out is the failure that fairfeed exists to fix. From the first leader change, watermarks stand still until the scan ends:

![Lag under first in, first out](plots/larkspur-fifth-fifo.svg)

Plain aging does the same from the moment that the pages fall due together. Under the chosen rule, on a scale of its own:

![Lag under the chosen rule](plots/larkspur-fifth-chosen.svg)

## Larkspur, whole

One run each, on 11 virtual machines: placement on 4 cores, and store 3 x 6, pullers 3 x 6, consumers 4 x 4. Their network is tunnelled, which costs CPU.

| Rule | Lag p99, 10 s to 130 s | Lag, maximum | Rewinds |
|---|---|---|---|
| First in, first out | 109 s | 150 s | 19 |
| Strict priority | 1.7 s | 24.6 s | 1 |
| Plain aging | 58 s | 99 s | 13 |
| **Chosen** | 1.8 s | 2.1 s | 0 |

The order is the same. **But under no rule was the scan live when the run ended at 185 s**, so all four failed `live` and `drained`.
Under the chosen rule the store's 360 slots were full until about 105 s, and then twice mostly idle with next to no page queued.
The one consumer's replay is the suspect; that was not established.

## Endless errors

[starvation.yaml](../scenarios/starvation.yaml), seeds 4 and 5, two runs at a time on a 4-core machine. Recoveries alone could fill
every slot for 625 s. Billing is the healthy subscription, and churning the one whose shards keep failing.

| Rule | Billing's lag p99, s | Churning's, s | Longest task wait, s | Go-live, s | Plot |
|---|---|---|---|---|---|
| First in, first out | 79, 79 | 117, 120 | 123, 126 | 92, 92 | [lag](plots/starvation-fifo.svg) |
| Strict priority | 0.16, 0.19 | 29, 31 | over 665, both | never, both | [lag](plots/starvation-strict.svg) |
| Plain aging | 80, 80 | 112, 112 | 149, 150 | 151, 151 | [lag](plots/starvation-aging.svg) |
| **Chosen** | 0.18, 0.19 | 33, 33 | 480, 480 | 481, 481 | [lag](plots/starvation-chosen.svg) |

## The choice

Only the chosen rule keeps both lag under 5 s and waits under ten minutes. Its price is that under endless errors a scan takes
all of its eight minutes, five times as long as first in, first out. A one-node model had predicted recovery waits of 91 s
and 41 s for the two rules that fail Larkspur, and last starts at 101 s, never, 161 s and 480 s under endless errors.

## Guessed wrong

The first builds of the plain rules (`efec9b8`, `987834a`, `f68e5d0`) were run with the unchanged lab, whose client opens one
slice for each puller at a time. A quarter of the pages were queued, and plain aging looked perfect: 0.66, 0.69 and 0.64 s.
The chart of queue depth gave it away. Those runs do show that laziness alone is not enough: first in, first out still lagged 39, 30 and 32 s.

## Holding the waiting tasks

A cold start queues millions of tasks, and a split or a deletion cancels them in any order.

| Structure | To cancel | Bytes for each task |
|---|---|---|
| A B-tree of pointers | 6.4 µs | 99 |
| A B-tree with inline keys | 6.0 µs | 132 |
| A pairing heap | 1.6 to 1.8 µs | 96 |

The heap was chosen, and later gave way to a library's B-tree (`420324f`), which is less code to keep.

Weights have since taken the place of this rule's exceptions: see [one order](one-order.md).
