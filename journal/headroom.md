# Finding what a puller has to spare

## The problem

`tight-links.yaml` fills links of 265 Mbit/s to four fifths with standing subscriptions, whose lag p99 is then 0.42 s. On `1092ed5` a newcomer raised that to 14 s in one run and 148 s in the next.
Neither TCP nor Go has priorities, so priority needs a queue of our own, and that needs a rate. Nobody should have to configure it.

Unless stated, figures are single runs of that scenario on 8-core virtual machines, with the kernel's BBR. Those machines were over 80% busy, and the slowest were a third slower than the quickest.

## The signal

| Signal | Result |
|---|---|
| Subscriptions slipping behind together, as on `1092ed5` | Slow consumers move it, so it had to let go after 20 s |
| How late the store's resolved timestamps arrive | Kept only as a sign of backlog. A real placement server's clock moves in steps of 50 ms, longer than a link's whole queue |
| The wait of the median byte at our sockets, against 40 ms | Lag 30 s. The link's queue is full at 20 to 30 ms, and the flows that starve carry few bytes |
| **Round trips to three storage nodes, the least of them** | Chosen. No consumer or transaction is on that path |
| The same, blamed on both directions | Capacity was underestimated, and a cold start took 85 s. The busier direction is now blamed |
| Lost packets, beside it | Needed where a link has next to no queue: with `link_queue_ms=2`, lag was 43 s without |

## The controller

| Controller | Result |
|---|---|
| Additive increase and multiplicative decrease of bulk work | Lag 6.9 s. It overshot when live work rose, and streams moved and overloaded the next puller |
| **A share of the capacity that live work leaves** | 0.52 s. What passes while a queue stands is the capacity, so one measurement serves for any live load |

## The target

We guessed that 10 ms of queue would harm nobody. But TCP sizes a window by the shortest round trip, so on a quick network a standing queue caps every flow at a few megabytes a second. Gateways' connections need more.

| Target | Share of capacity used | Lag p99, seeds 21 and 121 | With a 2 ms queue | Go-live, s |
|---|---|---|---|---|
| 10 ms (`313a6bc`) | All | 0.64 s, 7.9 s | 10.6 s | 122, 133 |
| 10 ms | 97% | Both under 0.6 s | Not run | 141, 96 |
| 5 ms | All | Under 0.6 s, 1.5 s | 9.3 s | 109, 204 |
| 5 ms | 98% | Both under 0.6 s | Under 0.6 s | 133, 127 |
| 3 ms | 99% | Both under 0.6 s | Under 0.6 s | 114, 147 |
| 3 ms and eight round trips (`19b9c28`) | 99% | Both under 0.6 s | 0.80 s | 102, 173 |
| **The same** | **All** | Not run, under 0.6 s | Under 0.6 s | 69 |

Between tunnelled machines the shortest round trip is about 2 ms, and jitter alone passed 10 ms at four fifths of the link. One target could not serve both networks, so it follows the round trip.
With that, a reserve showed no gain, and went.

## What each part is for

| Without | What happened |
|---|---|
| Shedding standbys as soon as live work alone queues | `tight-links-lose-a-puller.yaml`: lag 34 s, against 0.3 s |
| Sending streams home from a shed slice | `links-shrink.yaml`: lag 82 s, against about 55 s; its links carry half of the load for 30 s |
| The quantum | `thin-links.yaml`: lag 1.3 s, against 0.7 s. Only links have one |
| Forgetting a capacity that is exceeded | On separate machines, a hiccup while connecting held a 187 MB/s link's bulk work under 3 MB/s for 13 s |
| Excusing the link for a wait for CPU | `tight-cpu.yaml` and `slow-machine.yaml` blamed links that had no limit |
| Probation, and oldest first | `tight-links-too-many.yaml` on `1092ed5`: lag 5 to 7 s, and no newcomer went live |

## What we got wrong

- **An established leg that was behind could send a quarter more than its live rate.** On links that were four fifths full, that kept the queue standing, and registrations took 50 ms each. It is now a twentieth.
- **A gateway's window on other pullers was cut to 128 KiB,** to bound stalled readers. Over round trips of 15 ms one of Larkspur's streams then stayed 80 s behind. It now follows the memory limit.
- **A target of 1 ms for the processors** changed nothing at Larkspur's size: row latency p99 was 81 ms against 83, on a crowded host.
  On a host that withheld a quarter of the CPU, 2 ms all but stopped a newcomer in `larkspur-chaos.yaml`. It is now 5 ms.
- **Loopback was taken for a link.** Its round trips only measure the wait for CPU, so `slow-machine.yaml` blamed a link that did not exist. A puller whose storage nodes are all on loopback now blames no link.
- **Live work could be measured as less than nothing,** when more bulk bytes were granted than had yet passed. `large-shard-progress.yaml` failed with 39 s until that was clamped.
- **The window on a node's reads went from 128 KiB to 1 MiB,** among other changes (`cd062b3`). [scale.md](scale.md) has the reason for the smaller one, which has not been measured again.
  In `real-size.yaml` on five 8-core machines, 128 KiB gave 1.19 times the floor once and did not finish twice, with tasks waiting up to 859 s. 1 MiB gave 1.22, and did not finish once. The machines differed more than the windows.

## Hiccups and policers

On a busy machine, `tight-links.yaml` once took 191 s to go live, with a quarter of every link idle. Two slow echoes in a row had made live work seem to be the whole capacity, and bulk work then grew from its floor by a share of itself, until the next two.

| Change | Result |
|---|---|
| The rate also grows by a fiftieth of the capacity a second | On a model link with a hiccup every 2 s, the worst of 20 seeds went from 0.36 of the spare capacity to over 0.6 |
| With that, the lesser of two echoes counts | Live after 78, 86 and 106 s on three seeds, against 114 to 191 s in the three runs before |

With `link_queue_ms=2` a queue never looks longer than twice the target, and live work that is squeezed looks like less. So bulk work kept 6 MB/s while a gateway's stream starved.

| Change, each on top of the last | Lag p99, seeds 21 and 121 |
|---|---|
| None | 21 s |
| Bulk work's share falls for as long as the queue stands | 46 s, 1.4 s |
| The wait at our own sockets is held to 24 ms whatever the round trip, and a leg makes up time that it was blocked | 11 s, 1.3 s |
| A loss counts for three steps | 3.6 s, 1.4 s |
| **The same, with the wait at our sockets judged as before** | 1.2 s, 1.1 s |

## What is still slow

A newcomer takes 1.1 to 2 times what the spare capacity of all links together would allow. Its slices are fixed to two pullers each, so the fullest sets the pace while the others idle.
Its finished slices also go live and take spare capacity from the rest. A standby that is shed and comes back reads its shards' history again, which was up to a gigabyte in a run.


## Results

On 8-core virtual machines as they came, at `4015201`. The cases have three seeds each, and the variants one run. Every row was right.

| Case | Worst standing lag p99 | The newcomer is live after | Missed |
|---|---|---|---|
| `tight-links` | 0.53, 0.56 and 0.61 s | 116 to 128 s | The lag goal of 0.6 s, once |
| `tight-links-lose-a-puller` | 0.27 to 0.53 s | 114 to 139 s | |
| `tight-links-too-many` | 0.28 to 0.30 s | | See below |
| `busy-store` | 1.3 to 1.4 s | 37 to 41 s | |
| `stuttering-node` | 2.1 to 2.2 s | | |
| `tombstone-catch-up`, `many-snapshots-at-once`, `snapshot-cut-from-placement` | 0.21 s at most | 22, 20 and 4 s | |

| Variant in `overload/` | Lag p99 | Time to go live over what the spare capacity allows (the goal is 1.25) |
|---|---|---|
| `inbound-bound` | 0.30 s | 1.12 |
| `wide-fan-out` | 0.35 s | 1.12 |
| `thin-links` | 0.63 s | 1.24 |
| `uneven-links` | **3.5 s**; under 1.4 s in the runs before | **1.32** |
| `skewed-writes` | **0.78 s** | **1.46**, and 5 s late |
| `long-round-trips` | 0.51 s | **1.96** |

The same three seeds and machines again, after [the price of a gap](choosing-a-copy.md#a-gap-in-one-shard) changed, gave `tight-links` 0.54, **0.74** and **0.61** s, and 99, 142 and **191** s. So it passed three runs of six.
The slow go-live had been seen once before that change, and is not explained.

`tight-cpu`, `slow-machine`, `false-pressure`, `links-shrink` and `starvation.yaml` pass. In earlier runs of that day `tight-links` took 1.14 to 1.81 times what the spare capacity allows.

`tight-links-too-many` failed `no_silent_stall` in all eight runs on links made outside the lab. The youngest newcomers got nothing for up to 139 s, as the order of sacrifice says, and blamed the outbound links.
Those carried about 88% of their limit over the whole run, but the lab had no record of a link that it had not made, so it could not confirm the reason. It now reads the limit and the counters from the kernel.
Two of three seeds then passed, with the oldest newcomer live after 91 and 93 s. The third had the slowest machine: it was live after 210 s, against a bound of 200, and for 16 s blamed a link that was not full.

## Separate machines

`larkspur.yaml` with three pullers on 8-core machines, the store on ten of 4 cores and the consumers on six. Traffic went through tunnels, and some hosts withheld up to a quarter of the CPU.
Each is one run, on `899b02a` or shortly before. Every row was right, and **no run met every goal**.

| Run | Cold start | Standing lag p99 | The newcomer |
|---|---|---|---|
| No cap | 37 s | 1.05 s | Live at 1.9 times the floor |
| 1,500 Mbit/s | 43 s | **7.5 s**; under 2.4 s for most of the scan | Live at 315 s |
| The same, with the store on four machines of 8 cores | 41 s | **33 s** | Not live |
| `larkspur-chaos.yaml`, no cap | 49 s | Fresh again after each fault for 410 s, then **225 s and not drained** | Not live |

What holds them back:

- **One machine's path can be the short thing.** Every long lag of the capped runs was a stall of the storage nodes on one machine, as seen from one puller. Three echoes and a median do not see that, and we have no rule for it.
  The streams moved to the standbys, whose links were four fifths full already. The lab cannot limit a storage node's link, so a rule would have had no scenario.
- **An exact snapshot outlasts the log.** On full links the scan took 215 s, and 6 GiB of disk hold 100 s of two slices in three. The rest was then read from the store at three times the bytes.
  Half of that disk holds standby slices that no leg there reads. Keeping only what is read would need a floor for each range.
- **Restarts can come faster than a catch-up ends.** In the chaos run pullers were killed four times in 50 s, and each start begins again at the acknowledged positions. At 240 MB/s a puller has about its own
  slices' rate to spare, so a debt of 100 s takes as long to read, and no watermark moves until its last shard is in. [Earlier](choosing-a-copy.md) the first few faults were enough for that.
- **A cold start** is a million registrations of one round trip each, nine at a time on a node, through links that fill as it goes.
