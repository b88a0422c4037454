# A second copy wherever there is room

## The problem

A takeover is slot time: shards, times the cost of a catch-up, over the store's slots. With one copy, `pullers-fail.yaml` had a lag p99 of 7.8 s, and with catch-ups of 100 ms a crash cost 45 s.
But [standbys had collapsed on full links](standby.md#one-copy-by-default), where they were shed and registered again under pressure. So each puller now gives its second copies up at once, and takes them up again only after minutes of room.
[cluster.md](../docs/internals/cluster.md#second-copies) has the rules.

Runs at Larkspur's size had 32 cores to themselves. The others had six cores of a busy machine, often two or three at a time. Each figure is one run.

## What to protect when not all fits

[partial-standby.yaml](scenarios/partial-standby.yaml) leaves room for part of a second copy, and kills a puller. `4a047c17` has both orders. These are the longest lags after the kill, on seeds 1 to 3, and on loopback with the same stated link speed.

| Order within a priority | The large subscription | On loopback | The small ones | On loopback | Bytes from the store, over those needed |
|---|---|---|---|---|---|
| No second copy | 9.8, 9.9, 9.7 s | 9.7 s | 2.4, 2.5, 2.4 s | 2.4 s | 0.96 to 0.97 |
| Small subscriptions, then whole slices | 2.9, 5.0, 3.0 s | 3.1 s | **1.0, 1.1, 1.0 s** | **1.0 s** | 1.16 to 1.19 |
| **Quiet shards first** | **2.0, 2.0, 2.1 s** | **2.0 s** | 1.0, 2.0, 2.0 s | 2.0 s | 1.16 to 1.17 |

We expected whole slices to win, since rates are known only for runs of up to 256 shards. But even runs are skewed enough that the same bytes cover far more shards. The worst subscription is what counts, so quiet shards go first.
The price is that no slice is whole, and streams leave a frozen puller more slowly for a copy that is not. That was not measured. `--priority high` makes a subscription whole first.

The first row also shows the order of registration by itself: small subscriptions are back after 2.4 s of a takeover of 9.8 s. A rank is a later due time and no strict order, so a shard that has waited is not passed for ever.

## The main job

`pullers-fail.yaml`, on seeds 5301, 7411 and 9127. The last two columns were trial builds of the steps below, and alternated. Figures in brackets are of runs in which the host kept four to five of the 32 processors waiting.

| | One copy, seed 5301 | `4a047c17` | Hot history kept apart, and a stop waits for legs | And no wide window for a new standby | Goal |
|---|---|---|---|---|---|
| Lag p99 in the scan | **7.8 s** | 3.7, 3.8, 3.3 s | (**16.9**), 3.5, 3.8 s | (4.3), 3.6, 3.3 s | 5 s |
| That of Go consumers | **7.2 s** | **3.0**, 1.9, 2.1 s | (**14.5**), 2.4, 2.1 s | (**3.0**), 2.0, 2.0 s | 2.5 s |
| Longest lag | **9.1 s** | 4.9, 4.8, 4.4 s | (**18.0**), 4.4, 4.95 s | (**5.5**), 4.7, 4.4 s | 5 s |
| Go-live over the floor | **1.56** | **1.62, 1.61, 1.67** | **(2.08), 1.56, 1.68** | **(1.94), 1.56, 1.64** | 1.4 |
| Work waiting at a node | 58 ms | **192**, 67, 60 ms | (83), 68, 53 ms | (62), 55, 52 ms | 100 ms |
| Pullers' CPU | 1,176 s | 1,273 to 1,296 s | 1,276 to (1,385) s | 1,266 to 1,311 s | |
| Store's CPU | 1,967 s | 2,091 to 2,118 s | 2,050 to (2,353) s | 2,042 to (2,277) s | |
| Bytes of the feeds | 47 GB | 72 to 73 GB | 72 to (82) GB | 72 to (78) GB | |

**Go-live misses its goal, and neither of the last two steps gained anything clear.** They stay because each removes a wait that we can name, not on this evidence.
A tenth of the scenario went live at 1.28, which misled us. Three faults each register two thirds of a node's shards again, at 5.5 s of its slots. So the scan is still running when a puller stops at 135 s, and the logs' disks are full soon after.
The last slices then read 90,000 to 210,000 shards' history from the store, which takes 10 to 25 s.
A second copy halves how far back the log reaches, so a full disk now [keeps the slices that are awaited](log-by-slice.md).

`slow-takeover.yaml` has a longest lag of 2.0 s, with a kill and with a stop.

## With every step in

These six runs had default flags, and followed each other in this order on a quiet machine of 32 cores. The host kept its processors waiting for at most 9 s in all in a run.
The build was `e4025975` with the eight commits from `8576b9fc` to `7643f860`. The scan's floor is 100.8 s.

| Scenario | Seed | Lag p99, 10 to 130 s | Longest lag | Go-live | Cold start | Pullers' CPU | Consumers' CPU | Feeds | Checks that failed |
|---|---|---|---|---|---|---|---|---|---|
| `pullers-fail` | 5301 | 3.89 s | **5.04 s** | **162.7 s** | 11.2 s | 1,340 s | 1,261 s | 73.2 GB | Three goals: those two, and Go consumers' p99 of **2.93 s** |
| `larkspur` | 1 | 0.50 s | 0.52 s | 108.9 s | 4.5 s | 1,161 s | 884 s | 67.0 GB | None |
| `pullers-fail` | 5311 | 3.90 s | **5.04 s** | **166.5 s** | 10.1 s | 1,282 s | 1,239 s | 73.2 GB | Two goals |
| `zone-lost` | 5311 | | 37.9 s | **Over 260 s** | 10.4 s | 2,050 s | 1,769 s | 98.7 GB | [Three derived checks and a goal](bugs/slow-recovery-from-lost-zone.md) |
| `pullers-fail` | 5312 | 3.05 s | 4.37 s | **162.4 s** | 10.0 s | 1,300 s | 1,280 s | 73.5 GB | One goal |
| `larkspur` | 1 | 0.49 s | 0.56 s | 108.2 s | 4.6 s | 1,137 s | 867 s | 67.1 GB | None |

Every promise held in all six. With no fault, the pullers use about a quarter more CPU than [the 920 to 934 s of one copy](measurements.md#with-one-copy-and-progress-by-range).
This build was not run with one copy, so some of that may come from other changes.

## What the copy costs by itself

[cost-of-a-copy.yaml](scenarios/cost-of-a-copy.yaml) has 25,000 shards and 20,000 changes a second. Three pairs ran side by side on five crowded cores, on `883375d4`. The figures include the start.

| `--hot-standby` | `no` | `yes` | More, by the medians |
|---|---|---|---|
| Pullers' CPU | 40.8, 38.1, 41.5 s | 45.7, 41.1, 43.5 s | 7% |
| Store's CPU | 18.9, 18.2, 18.9 s | 22.9, 21.6, 22.3 s | 18% |
| Bytes of the feeds | 437 to 444 MB | 821 to 829 MB | 88% |
| Largest puller | 167 to 168 MB | 194 to 204 MB | 17% |

At this size much of a puller's CPU is fixed, so the share is likely to be higher at Larkspur's.

## The scan cap

It breaks when long work waits at a node among a window of registrations. We found four ways, each of which has a unit test. Two were seen to break the cap, and their causes are inferred from when that happened.

| Way | How we knew | Rule |
|---|---|---|
| A standby's first catch-up brought all that had happened while it was queued | 149 ms with `9638e84 --hot-standby`, in one of two runs of `cases/hot-shards-wake-in-scan.yaml` | It begins 2 s before it is registered |
| A hot shard's history counted as short, since the last shard's had been | 192 ms above, just after a restart | The shard's live rate says beforehand what is long |
| A hot shard's recovery was cancelled only after it had proved long | By reading | The same |
| A window could widen right behind long work that had not begun | By reading | None widens for 250 ms |

## Full links

Our first rules were wrong three times:

- **We took the outbound link for no concern of a standby's.** `overload/wide-fan-out.yaml` then fell 30 s behind, as legs moved between the copies. That was mostly a bug in how legs suspected a puller. But a puller that can send no more protects nothing, so it gives its copies up too.
- **A fifth of the spare link was too much for them, and 8 s of patience too long.** In `overload/thin-links.yaml` the newcomer took 1.30 times what the link allows with a tenth, and 1.23 once a queue at a snapshot's start counted at once and a cut went deeper. With one copy it takes 1.18.
- **Just after a start every shard looked quiet,** so the rule of 70% let too much in. A puller on a narrow link now waits for the rates.

What the default still costs there:

| Scenario | One copy | The default |
|---|---|---|
| `cases/faults-on-full-links.yaml`: longest lag. Its promises hold | 16.4 s | 16.2 and **21.7 s** |
| `cases/tight-links.yaml`: live by 200 s | **216 s** | **202 s** |
| `paths/storage-link.yaml`: go-live | 14 s on `9638e84` | 22 s |
| `overload/inbound-bound.yaml`: go-live | 22 s on `9638e84` | 27 s |

A puller that restarts has forgotten its rest, and tries again. In the first of these that happened seven times. [Packing](packing.md) has since won back more than the copies cost in the second.

A priority that was raised on a narrow link had not taken effect 18 s later. The exchange waited as if it needed more room: 15 s after any recovery, and minutes after a shortage. It now takes the place of what is held, with no such wait.
In those runs both copies filled 80 to 85% of the link, and not 70%. Probably that is because the rule counts no packet headers, and the shards that look quietest in a sample are not all so.

## A planned stop

SIGTERM gave up after 30 s, so a hand-over of 45 s paused streams. It now waits while the number of shards that no heir has reaches new lows. Counting any change as progress would let splits keep it for ever.
With `--hot-standby=no` and that hand-over, the longest lag is 1.0 s.
