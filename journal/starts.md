# Where a cold start's time goes

## The problem

After [the loops of lateness](being-late.md) were gone, `threefold`, `two-million-shards` and `hot-range` still did not start in 40 to 75 s. The plan was to queue registrations as ranges. The measurements below say that this would gain little, and what did.
Full-size figures are from 32 EPYC cores, of which the pullers have 12 or 16 to themselves. Each is one run unless it says otherwise.

## The limit

A start must register N shards, at a price c each, with the cores that live changes leave. A shard that waits owes its changes later, so they cannot be put off. The least time is N × c over the spare cores.
The store adds a floor of its own, since pullers wake at most 1,500 shards a second on each node.

A registration takes 23 µs of a Xeon core:

| Part | µs |
|---|---|
| Sending it, and asking for slots | 8 |
| Its ticket, the queue, and moves in the queue when ranks change | 5 |
| Its route, and its entry in the table | 3 |
| The collector | 2 |
| Holding, sorting and verifying its catch-up | 5 |

| Scenario | N × c | Spare cores | Limit | By wakes |
|---|---|---|---|---|
| `start-never-ends` | 6 s | 0.6 of 2, on a quiet host | 10 s | 5.6 s |
| `threefold` | 35 s | 4.1 of 12 | 8.5 s | 5.6 s |
| `two-million-shards` | 46 s | 12 of 16 | 4 s | 6.7 s |
| `hot-range` | 5 s | 8 of 12 | 1 s | 4.4 s |

**So near a full puller the divisor decides.** A host whose neighbours slow each core by a third leaves `threefold` 1.5 cores, and `start-never-ends` none.
Four runs of the latter side by side carried only 320,000 changes a second, of 440,000. None of them started, and no order of work could have.

## Where it went, on `7d0d454a`

| Scenario | Half of the shards | Nine tenths | The last | Why it did not end |
|---|---|---|---|---|
| `threefold` | 17 s | 46 s | Not by 75 s | The cores were full throughout. Receiving took 26%, first touches of memory 19%, legs and their writers 17%, and the router 11%. Then slices moved |
| `two-million-shards` | 7 s | 13 s | 45 s | Second copies began at 14 s, and made pullers look short. Slices moved to pullers whose logs began later, and streams read their history from the store, a shard at a time |
| `hot-range` | 3 s | 6 s | 9 s | All hot shards were one puller's. Each was cancelled as long and sent again last, owing ten seconds, which fitted neither memory nor disk |

In two of the three, registering was over within 15 s. The rest was the cluster turning its own backlog into reads of the store, at about 200 µs a shard.

## What was changed

| Change | What it gains alone |
|---|---|
| A hand-over or a return waits until the owner's late legs are within the successor's log | Not measured alone. Without it, `million-changes` read 9 GB of hot shards again, and a return in `two-million-shards` 125,000 shards |
| A piece does not leave a puller that repairs it for another that would too | At an eighth of `hot-range`, one repair had been cancelled over ten times in 2 s |
| No second copy is taken up while an established stream waits at a gate. An heir with no copy and no CPU declines a reader that does not insist | Not measured alone. In `start-never-ends`, a leg that was silent for 1.5 s had queued 80,000 more registrations |
| One reconnection is served from the log, though that has no watermark | Not measured alone. It had cost reads of 25,000 shards that took over 37 s |
| While an established stream waits, live work bears a queue of 25 ms, and not 5 | Pullers that catch up use 0.9 to 1.0 of their core, where they used 0.8 to 0.9 |
| PD's hot shards register first, and in no crowd | The eighth: 14.0 s to 10.5 and 12.4 s. The work that waited at a node fell from 247 ms to 69 and 65, so the scan cap holds |
| The first cut shares them out | The eighth, with two pullers of twice the memory: 6.3 s, and no gap |
| Changes go unpacked on loopback, and while only CPU is short | Packing fell from 12% of a puller to 4%, and its writer rose from 13% to 16%. The reader saves 170 ns a change |
| The sorter compares 16 bytes of a key as integers | For tables' rows 679, 690 and 758 ns a change became 259, 293 and 264 |
| A stream that is behind is read for 250 ms of its changes in a row, while its locks are in the cache | A full core took 311,000 and 310,000 changes a second, where it took 296,000 and 276,000, in alternate runs. Joining fell from 28% to 24% |
| The disk's reader leaves out what a leg has | The filter had taken 4 to 6% in a start, and now 1.4% |
| Statuses and probes go by leaves and clocks | They had taken 11% of a full puller in `million-changes`. Not measured afterwards |
| A loopback connection is never a short path | Not measured alone. In one `threefold` the scan got 10 pages a second for a minute, which this would explain |

Together, on one puller with half of `start-never-ends` and 170,000 changes a second, in alternate runs on a busy Xeon:

| | Cold start | The puller's CPU |
|---|---|---|
| `7d0d454a` | 21.0, 12.2, 12.4 s | 20.5, 13.7, 14.1 s |
| `5e2f8188` | 8.0, 7.8, 10.1 s | 10.0, 9.9, 11.8 s |

RUNS

## Not built

| Idea | Why |
|---|---|
| Registrations that queue as runs, with one ticket | It saves at most the 5 µs of the queue and a share of the collector's, a quarter of c. That is 2 s of `threefold`'s limit, and as much as 4% off the price of a change where a seventh of the cores is spare |
| Looking routes up only as the queues run low | The same gain. But statuses, ranks and "99% live" all count routes, and would be wrong for the whole start |
| Registrations before live rows, by a smaller window on each stream | The total work is the same or more, since a catch-up's row is cheaper than a live one. And healthy streams would be late in a takeover |
| Not keeping the log on disk during a start | It saves 6%. One reopened leg would then read a whole slice from the store |
| Handing gRPC the log's own bytes | 3%. A stalled reader would hold whole blocks |
| One stream for many reads of history | About a quarter of each read's 200 µs |

## What we guessed wrong

- **That the feed's mutex bounds a start.** `two-million-shards` registered 212,000 shards a second, where the store allows 300,000.
- **That a late puller still did more work.** One `threefold` used 3.5 cores of each puller for minutes, and then 2.6. The profile's shares were the same, and the store's cores fell as much at that moment: it was the host.

## What stands in the way

The price of a change, which is flat. In `threefold`, receiving and joining take 41% of a puller, gRPC's writers and the kernel 14%, legs 7% and the sorter 5%. `memmove` has 10%, and no other function over 5%.
Each change is copied about twenty times, of which fifteen are its five deliveries' through a frame, gRPC's buffer and the kernel.
