# Lag after a move, late rows, and a frozen node's locks

## The problem

Three of Larkspur's goals were missed at `721f0dd`: lag above the store's own (0.45-0.48 s, goal 0.4), row latency
(55-86 ms, goal 50) and the cost of a frozen node (5.6 s, goal 4.5). Nobody had measured where the time went.

Every figure below is from a 32-core virtual machine that ran nothing else, with two builds in turn and three seeds each.
Its host had other tenants. A run marked † had its cores kept waiting for over 50 s in all, and says little.
The counters are in the tags `experiment/latency-stages` and `experiment/latency-causes`; see `probe.sh` there.

## A shard that moves

Larkspur cut to 60 s. Milliseconds, as median and p99, from seed 403.

| Stage | Before | After |
|---|---|---|
| Error to route, for a move | 198; 252 | 198; 261 |
| Error to route, for a split | 81; 254 | 82; 255 |
| Route to slot | 0; 63 | 0; 64 |
| The node's own queue, and the catch-up | 9; 76 | 9; 77 |
| Caught up to first advance | 113; 214 | 19; 33 |
| A moved shard's greatest lag | 426; 630 | 331; 489 |

The stale route is the store's. The next largest part was the wait for the new node's next round, which is not needed.
**A timestamp that a node had resolved for any shard before a registration was sent holds for that registration too, short of the oldest lock in its catch-up:**

- A two-phase commit at or below it had prewritten before it was issued.
- Before it resolves, a node raises the floor for one-phase and async commits on all of its shards, and lowers the timestamp to any such write in flight.
- The catch-up is read later, after a read index, so it has each of those changes or its lock.

A round heard after the request will not do, unless it lists the shard: the node may have been deposed since it read the catch-up.
This was read against `register_min_ts_event`, `on_min_ts`, `Initializer::initialize` and `on_capture_change` in tikv/tikv `8e964719db0d`.
It has not been run on a real TiKV, and TiKV does not document it as a contract. In `TestSimulation`, ignoring the locks fails 10 of 60
histories, and taking the present time instead of the node's fails 3. The shard still waits for its safepoint check, and a round that comes meanwhile is now kept.

| | Before | After |
|---|---|---|
| Excess lag p99, in 60 s | 2.11†, 0.57, 0.48 s | 0.31, 0.32, 0.32 s |
| Lag p99 with a 1 s interval, in 45 s (`721f0dd`, `1bc2edf`) | 2.36†, 2.42, 2.21 s | 2.05, 2.02, 2.05 s |

The queues behind running pages were left alone, since the goal is met without idling a slot.

## Late rows

The median row takes 6 ms to reach the feed, 12 to be gathered, 14 to reach a leg and 15 to reach a consumer. The gateway adds about 1 ms.
The tail is made inside the puller, whenever its four cores are all busy. It uses 2.7 in a scan, and a garbage collection takes over
one more for about 200 ms, in which the median row reaches its leg after 45 ms. Of rows that a gateway's consumer received, 1.1-1.5% took over 50 ms:
0.9% beside a collection, and most of the rest beside a replay or the 300 large shards.

Larkspur cut to 90 s, the last two rows to 75 s. Each row adds to the one above, but for the last two, which replace the limit on sending. Other work changed the base between rows.

| Build | Collections a puller | Worst subscription's p99, ms |
|---|---|---|
| With the change above | 11-15 | 2,146†, 139†, 83 |
| A gateway reads its own standby copy | 12-14 | 111†, 66, 80 |
| Small pages and joined batches are reused; a snapshot's replay goes at 25 times real time | 9-13 | 782†, 61, 72 |
| Collect at five times the live heap, not three | 6-8 | 237†, 50, 69 |
| All of a leg's buffers are reused; snapshots are sent at 64 MiB/s a core at most | 4-6 | 136, 75, 66 |
| Collections begin early, so that the publisher need not help to mark | 4-6 | 58, 54, 55 |
| Large pages start at that rate | 3-5 | 81, 57, 68 |
| And blocks are published every 5 ms | 3-4 | 77, 82, 95 |

Kept: reuse, rarer and earlier collections, and the replay's pace. Only the number of collections moved by more than the spread between runs.
Dropped: both limits on snapshot bytes, which showed no gain and idle slots, and the shorter tick, which cost CPU.
Not tried in a run: a shard table with fewer pointers. Marking a model of 330,000 shards took 63 ms, and 28 ms with slabs and two pointers less, on a busy machine.

| Whole `larkspur.yaml`, seeds 471-473 | Goal | `721f0dd` | `a2ce1cd` |
|---|---|---|---|
| Row latency p99 | 50 ms | 717†, 73, 50.2 ms | **54**, 40, 46 ms |
| Excess lag p99 | 0.4 s | 1.94†, 0.49, 0.47 s | 0.32, 0.30, 0.33 s |
| Go-live, over the scan floor | 1.2 | 1.18†, 1.10, 1.09 | 1.11, 1.11, 1.11 |
| Puller CPU | | 1,481†, 1,349, 1,317 s | 1,328, 1,322, 1,328 s |

So one seed of three still missed.

### What a collection really costs

An execution trace of `88de958`, on 26 shared cores, showed that marking was half of the price. While it ran, the nodes' goroutines took about 80 ms
of every 50 instead of 55, so 2.7 cores of work became more than the three that were left, and goroutines waited up to 113 ms for one.
The profile gave 1.9 s to marking and **1.8 s to write barriers**: a resolved round stored each of 1.65 million shard pointers a second in two slices,
and the decoder stored two slices for every field. Now a round stores none, and the decoder only a row's own.

The same rounds were a fifth of all CPU, nearly all of it cache misses. Shares are of three pullers' profiles in the scan, one run each on different machines.

| Work | Before | After | Change |
|---|---|---|---|
| Finding a shard by id, and first reading it | 10.8% | 6.1% | An open-addressed table, whose misses overlap |
| Publishing how far it is resolved | 3.8% | 2.6% | The node does it, while the shard is in its core's cache |
| Sweeping for silent shards | 2.2% | 1.2% | It walks that table |

In Larkspur cut to 118 s, 1.3% of the rows for gateways' consumers then still took over 50 ms† (p99 57 ms), most of them in one second when all three pullers got less CPU than usual.
That machine was fresh, and writing the log cost five times as much as elsewhere. On one whose memory had been touched first, it was 0.08% (27 ms), and 0.01% beside a collection.

Not done then: reusing the log's blocks, which were half of what is allocated.
With tracing on, and 26 shared cores for a job that needs 23, p99 was 112 ms before and 518 ms after, when one puller ran slowly for two seconds. The goal needs a machine with cores to spare.
Cut to 70 s on a fresh 32-core one, it was 1,049 ms† before and 133 ms† after.

`steady.yaml --bare-reader`, once each on the 26 shared cores, shows no change in cost: 1.07 and 1.05 times the bare reader, and 1.6 GiB. Its rows took 137 and 42 ms.

### A status query held up the rows

At `49b2120` row latency p99 was 54 to 71 ms, where `1092ed5` had given 44. The suspects were the larger window on reads, the memory guard and the lease check. None was changed.

An execution trace of one puller showed the publisher waiting for the feed's mutex for 0.42 s in 6, and up to 39 ms at a time. Six of the seven longest waits ended with `Feed.Checkpoint`.
That was new: it gives each subscription's lag in a status, and it searched every leaf and read every shard to do so. The lab asks for statuses once a second, as a dashboard would.
A smaller run has too few shards to show it.

It now uses the leaves' minimums, and no query of the table compares keys inside a range (`ff01a3b`). Larkspur cut to 100 s then gave 26 ms.
Garbage collections are what is left of the tail, so the log's blocks are now reused: [cpu.md](cpu.md) has both.

## A frozen node

Its clients leave locks on other nodes' shards, which expire after 3 s. The guess was that sweeps, the liveness floor and timeouts added the rest.
Rewriting the resolver for those showed no gain on a small store on a busy machine: 5.7-6.8 s, against 5.5-15.6 s. Its log then showed locks over 4 s old
reported alive. **The official client judges expiry by a timestamp that it refreshes every two seconds.** It is now given a fresh one first.

The rewrite stayed: each old transaction of a shard is handed over a second early, and waits for no other. It brought a fault of its own, found by
reading: an older live transaction could speak for a dead one. A failover is also acted on at once, not two ticks later. The three were measured only together.

| Whole `larkspur-faults.yaml`, seeds 461-463 | Goal | `721f0dd` | `10beffd` |
|---|---|---|---|
| A node freezes | 4.5 s | 6.24, 6.27, 5.66 s | 3.90, 3.94, 3.87 s |
| A node is killed | 4.5 s | 4.38, 4.16, 4.02 s | 4.03, 3.91, 4.01 s |
| Rejected requests a second for one shard | 5 | 0.8-1.0 | 0.8-1.0 |

One later run of `a2ce1cd`, with the file's own seed, took 5.3 s. The suspect was the registration that tests a node in doubt (`1e5b1a1`).
Logging the slowest shard five times a second found nothing waiting for it. Sixty nodes did not fit on four cores even at a fifth of the size, so this was at full size.
`88de958` took 4.504 and 7.0 s on 26 shared cores, and 8.2 s† on a fresh machine. That 5.3 s run left no logs, so its cause is inferred from these.

The node freezes 20 s after a puller has come back empty. The other two still serve everything and scan, and have no CPU to spare. Routes are good after 3.3 s, and then:

| Stage, in the run that took 7.0 s | Time | Now |
|---|---|---|
| Routing 5,300 shards, in three look-ups | 0.65 s | Those that someone reads go first, and a full look-up is followed at once |
| Registering them | 0.4 s more, and 1 s for the last | Unchanged, but for the CPU that rounds have given back |
| A lock that failed over with its shard | 1.0 s after the catch-up | It goes to the resolver with the catch-up, not at the next sweep |
| A lock whose primary key was on the frozen node | Its try times out just before the failover | Tried again at once, where it waited for a sweep and then got twice as long |

Those explain 5.1 s of that run. One gateway stream then stayed behind while every feed was fresh, with a compiler on the same cores. That was not traced,
nor why one puller saw the failover 1.4 s late in the run of 8.2 s. Neither has been seen since.
With these changes, and the scheduler's of the same day, the same 26 cores took 4.1 s. Five freezes in a row on 32, after a restart but with no clients, took 3.7 to 4.0 s.
With clients, whose locks outlast one freeze into the next, `88de958` had taken 4.4 to 6.0 s†; that was not run again.

## Whole runs of `eddb5b8`

Nine tenths of the machine's free memory were touched first, which the earlier figures lacked. These are all of the runs, and each exits 0.

| `larkspur.yaml --set seed=N` | Goal | 611† | 612 | 613 |
|---|---|---|---|---|
| Row latency p99 | 50 ms | 32 ms | 30 ms | 27 ms |
| Lag p99 | 0.75 s | 0.51 s | 0.52 s | 0.50 s |
| Longest lag | 1.5 s | 0.66 s | 0.59 s | 0.55 s |
| Excess lag p99 | 0.4 s | 0.29 s | 0.30 s | 0.29 s |
| Go-live, over the scan floor | 1.2 | 1.115 | 1.103 | 1.101 |
| Puller CPU | | 1,319 s | 1,262 s | 1,245 s |

| `larkspur-faults.yaml`, longest lag | Goal | Its own seed | 621 | 622 |
|---|---|---|---|---|
| A node is killed | 4.5 s | 3.95 s | 4.00 s | 4.11 s |
| A puller is killed | 2 s | 0.58 s | 0.51 s | 0.79 s |
| A node freezes | 4.5 s | 4.09 s | 3.75 s | 3.86 s |
| A puller freezes, or is cut off | 3 s | 1.54 s | 1.24 s | 1.64 s |

The comparison with `baseline` is of `7098004`, on a machine prepared likewise: one puller of eight cores and 8 GiB, every consumer through the gateway,
and `--set duration_s=155`. The two ran in turn, with seeds 201 to 203.

| | `baseline` | `7098004` |
|---|---|---|
| Lag p99 | 0.70, 0.71, 0.71 s | 0.55†, 0.54, 0.55 s |
| Excess lag p99 | 0.47, 0.49, 0.48 s | 0.32†, 0.32, 0.32 s |
| Row latency p99 | 74, 90, 88 ms | **116**†, 36, 46 ms |
| Go-live, over the scan floor | 1.26, 1.27, 1.26 | 1.14†, 1.12, 1.12 |
| Puller CPU | 755, 774, 786 s | 713†, 722, 747 s |
| Peak memory | 3.3, 3.5, 3.7 GiB | 4.9†, 5.7, 5.8 GiB |

## Other wrong guesses

- Live rows queue behind pages on a shared connection. Each of the lab's consumers has connections of its own, and rows were late before they were sent.
- The first run on a fresh virtual machine is slow only because of other tenants. Much is probably the first touch of its memory: with that done beforehand, its cores waited 10, 13 and 180 s, against 100, 272 and 861.
- A perfect puller's lag is 0.59 s. That model waits for the next round.
