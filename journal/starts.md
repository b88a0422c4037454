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
| Nor is one while a large range is still being looked up | Not measured. The rest of such a range counts as one shard, so 99% seemed live |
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

## The runs

At full size, on 32 cores. No run that was judged had a wrong row.

| Scenario | Build | The host | Start | Result |
|---|---|---|---|---|
| `threefold` | `7d0d454a` | Withheld 2% | Not in 75 s | |
| `threefold` | Before the first cut's change, and the loopback's | Withheld 3%, and a third slower for most of the run | **158 s** | Stopped at 100 s. Lag was 16 s for a minute |
| `threefold` | `294b1cc7` | Quiet | 21.8 s | Keeps its promises. Lag p99 3.9 s, and live in 1.36 times the floor, so it misses its goals |
| `two-million-shards` | `7d0d454a` | Withheld 4% | Not in 70 s | |
| `two-million-shards` | As the second `threefold` | Quiet | 62.9 s | Stopped. Those who returned stayed 80 s behind, beside a lab that was 93% busy |
| `two-million-shards` | `294b1cc7` | Quiet | 26.7 s | **Invalid,** since the lab's cores were full. The heaviest of the others lagged **33 s,** and the rest 6.8 s at most |
| `hot-range` | `7d0d454a` | Withheld 2% | Not in 40 s | |
| `hot-range` | `294b1cc7` | Quiet | 6.0 s | Lag p99 1.86 s |
| `start-never-ends`, four side by side | As the second `threefold` | Withheld 3% | **None in 65 s** | The load did not fit |
| `start-never-ends`, ten runs | `78f72da6` | Quiet | 7.0 to 10.7 s | All pass |
| `burst-then-collapse`, ten runs | `78f72da6` | Not recorded | | All pass. The longest lag was 2.2 to 3.7 s in seven, and **8.7, 12.6 and 15.7 s** in the others, where the goal is 5 |

**`threefold`'s lag is its second copies' doing.** It was 1.2 to 1.5 s, but for one peak of 2.1, until the pullers took those up again at 124 s. It was then 4.4 s for as long as they took to give them up.
The keeper prices a copy's changes, and not its registrations, which take two cores of a puller at the pace that the store allows. Pacing them by the free cores is the next thing to try. It must still end before a scan begins, which holds them for minutes.

These ran once each on five busy Xeon cores, with new seeds:

| Scenario | Result |
|---|---|
| `high-stays-fresh` | Passes, with 2.8 s at most. An earlier run was invalid, since the lab's cores were full |
| `links-shrink` | Passes: longest lag 44 s, and live in 78 s |
| `thin-links` | Lag p99 0.74 s. **One status of 30 falsely blamed the inbound link,** as the scan began. Not traced. A second run of that seed had no false status, but was live in 57 s and not 40. `7d0d454a` beside it had none, and took 40 s |
| `tight-cpu`, `false-pressure` | Pass |
| `uneven-links`, `paths/consumer-link` | Keep their promises, and each misses a goal: 1.37 times what the spare capacity allows, and a lag p99 of 3.0 s |
| `mass-return`, two runs | The others' p99 was 4.0 s in both. Those who return were fresh after about 40 and 37 s, as before |
| `starvation`, `slow-takeover` | Pass: a longest wait of 184 s, and a longest lag of 2.0 s |
| `inbound-bound` | Passes. In an earlier run something outside killed a node |

In `mass-return` the core is now full meanwhile, and over half of it goes to 83,000 reads of history. A catch-up with the first registration would cost a ninth of that, and [delay the others](those-behind.md).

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
