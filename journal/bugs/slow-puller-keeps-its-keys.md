# A puller that is starved of CPU, or loses packets, takes lag past 5 s

**Found by** an independent test of `ef3b092d` with CPU quotas and packet loss, and then by [the lab's slow machines](../lab-slow-machines.md).

**How it shows.** No row is wrong. A slow puller does more harm than a dead one.

| One puller of three | Run | Standing lag p99 |
|---|---|---|
| Has 40% of the CPU that it used, in a scan | Full size, once, cut to 50 s | **21.6 s, and rising** |
| The same | Up to 24,000 shards, five times | **8.0, 8.8, 8.9 and 27 s**, and one passed. With that puller frozen, 1.6 s |
| Loses 10% of its packets | Full size, once, cut to 45 s | 4.1 s |
| Loses 20% | Up to 24,000 shards, three times | **6.3 to 7.9 s**. With all of them lost, 1.4 s at most |

The statuses mislead. In the small runs none named the loss, and a starved puller was often only said not to answer.
Behind a thin path, a subscription was "sending the last 21s of changes, which the pullers already have". Only that puller's row in `cluster status` had the true lag.

**Cause.** This is from the code and the logs, and no fix has proved it. A stream does not leave a puller that is late but still advances.
Its keys move only after three checks that say "over capacity", each with an answer from every owner within a second, and the slow puller often misses those.

**Mostly fixed.** Streams, keys and merged streams now [go where they are fresher](../placement.md), and the statuses name the slow puller. That page has every run.

**Open.** With a quarter of its CPU, a puller's plain consumers reached 5.2 s at full size before they were sent away. With a fifth of the packets lost, new tables took lag to 7 s.
Both have had fixes since. These are the later runs, at a tenth of the size, on five cores, with the fault from 25 to 59 s of 60:

| Fault | Lag p99 | Longest lag | Cores withheld |
|---|---|---|---|
| 40% of its CPU | 2.3 s | 2.6 s | 1% |
| 25% | 4.1 s | 4.5 s | 25% |
| 20% of packets lost, twice | 2.9 and 3.7 s | 3.3 and 4.0 s | 4 and 7% |

At full size, just before the last fixes and on a host that withheld a quarter of its cores, the p99 was **5.6 s** with 25% of the CPU and 4.2 s with the loss. Both runs were invalid.
A read of history also [stays on a thin path](../placement.md#two-seeds) if the live changes fit it.

**Scenario.** `scenarios/slow/starved-puller.yaml`, and `scenarios/slow/lossy-puller.yaml` with its `share` raised to 0.2. No test asserts a speed.

**At full size,** with a fifth of the packets lost and seed 3512, a plain consumer's lag p99 was 6.1 s, and the newcomer was never live. That is [traced and fixed](../placement.md#a-puller-that-limps).
One valid run since had a p99 of 2.7 s and a longest lag of 4.0 s, and was live at 171 s, where the check asks 170. What stays open is the goal of 2.5 s, and a plain consumer's peak as the fault begins, which reached 5.1 s at a tenth of the size.

Since [relief settles sooner](../relief-by-rule.md#the-model), one small run with a fifth of the packets lost had a p99 of 1.8 s, and one with 40% of the CPU stayed under 5 s. Nothing was changed for loss itself, and the full size was not run again.
