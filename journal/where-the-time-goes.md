# Where the main job's time goes

## The questions for separate machines

On one machine of 32 cores the lab takes 20, a delivery is a copy in memory, and the runs of the extremes are invalid because the lab is full. So:

1. In `larkspur-tables.yaml`, with real packets, how far is each phase from its limit, and who waits for whom?
2. Do a million changes a second, two million shards and 200,000 tables hold, once the lab has the cores that it needs?
3. Does three times Larkspur keep its promises with one machine throttled and another losing power?

The lab's [phases](../docs/internals/lab.md#phases) give the figures. The machines were 25 virtual ones with 156 cores: eight of 8 for the store, six of 8 for pullers, ten of 4 for consumers, and placement.
The round trip was 3 ms at least, and a machine's tunnel carried about 300 MB/s. **Their hosts withheld 10 to 50% of the cores, so the lab calls every run invalid.** They show what such machines do to us, and each figure is one run. No row was wrong.

## The main job, before

This is `larkspur-tables.yaml` at full size: 60 nodes, 500,000 shards, 400,000 changes a second, and a newcomer of 450,000 shards.
Run A is `bf0ccb75` on three pullers of four cores, as the scenario has it. Run B is `190fb2ce` on six, with `order_by_table`.

| Phase | The limit, and its count | Run | Half | 90% | Last | Until the 90% | Why the last was last |
|---|---|---|---|---|---|---|---|
| Cold start, by consumer | 3.8 s: 501,251 registrations of 2 ms on 360 slots, and one round of 1 s | A | 8.7 s | 9.9 s | 11.2 s | Slots 60% busy, half of that with second copies; 39% waiting for a request. Pullers' machines: 5.5 cores in programs, 5.9 in the kernel, none on disk, 4.5 withheld | More work: `search-1` has the most changes, and repays them on one stream |
| | | B | 7.7 s | 9.5 s | 15.1 s | Slots 55% busy. 6.4 in programs, 8.9 in the kernel, 0.1 on disk, 9.2 withheld | The same consumer. One node's registrations also took 1.36 times as long |
| Scan, by node | 100.8 s: the busiest node's pages of 80 ms on its six slots | A | 149.6 s | 150.1 s | 150.1 s | Slots 69% pages, 1% catch-ups, 30% waiting for a request. 4.5 cores in programs, 5.0 in the kernel, 0.1 on disk, 5.1 withheld | No tail. Every node waits for the same pullers, one of which lost half its cores to its host |
| | | B | 127.1 s | 127.1 s | 127.1 s | Slots 83% pages, 1% catch-ups, 16% waiting. 6.2 in programs, 9.3 in the kernel, 0.1 on disk, 6.0 withheld | No tail |
| The newcomer's catch-up | 0 s: a slice's changes can follow as soon as its rows are sent | A | | | Over 25 s; it never ended | Slots 94% waiting. Pullers' machines 58% idle | Waiting for the store. Slices had moved off the slow puller, and their backlog was read again, on one stream for each shard |
| | | B | | | 44.4 s | Slots idle. Pullers' machines 66% idle | A slower machine: the consumer's four cores were 98% busy or withheld |
| **From `create` to live** | **100.8 s** | A | | | **Over 175 s** | | |
| | | B | | | **171.4 s, or 1.70 times** | | |

| Single requests, of the worst standing subscription | The limit | A: typical, slowest 1% | B |
|---|---|---|---|
| Watermark lag | 1 s: each node resolves once a second, at its own moment, and the oldest counts | 1.20 s, 4.5 s | 1.09 s, 1.6 s |
| Commit to receipt | About 15 ms: a node's batch of 8 ms, and two trips | 83 ms, 1.4 s | 44 ms, 164 ms |

What that says:

- **The scan has no tail, and no disk is waited for. The nodes wait for us.** The cap allows no page to queue on a node, so a slot is idle for one round trip and two wake-ups between pages. That gap was 16 ms in B and 35 ms in A, against 3 ms on the wire.
- **Half of the pullers' machines' CPU is in the kernel.** The tunnel's process takes about 0.6 cores on each. System calls are 15 to 21% of the puller's own profile.
- **The worst losses come from coordination,** as the extremes show more plainly.

## At the limits, before

These are `bf0ccb75`.

| Run | Result | Where the time went |
|---|---|---|
| A million changes a second for 90 s, on six pullers of two cores | Lag p99 151 s. Watermarks still stood 90 s after the burst | All pullers were full, and yet slices moved seven times. Each move turned the readers' backlog into reads of the store, 157,000 in all, and the next move cancelled many after 20 to 70 s. Statuses took 12% of the pullers' CPU. The scan kept 43% of the slots meanwhile |
| Two million shards, on four pullers of four cores | The cold start took 400 s, where the limit is 4.3 s | All shards were registered within a minute. Then slices moved ten times, off each puller in turn, while most were 40% busy. A puller that had just taken a slice looked slow because it was taking it |
| `larkspur-tikv-timings.yaml`, on three pullers | A cold start of 25 s. Lag reached 30 s after two nodes died | One puller's host withheld half its cores, and the other two had full links |

The hot range was not played: its 2.2 GB/s is more than these machines' tunnels carry.

## The main job, after

These are on one machine of 32 cores whose host withheld 1%, so the runs are valid. The pullers have 12 cores, and the lab 20. The build is `78f72da6`.

| Phase | The limit | Half | 90% | Last | Over the limit | Until the 90% | Why the last was last |
|---|---|---|---|---|---|---|---|
| Cold start, by consumer | 3.8 s | 6.2 s | 7.8 s | 7.8 s | 2.05 times | Slots 62% busy and 37% waiting. Pullers' cores: 4.5 in programs, 2.7 in the kernel, none on disk, 5.2 idle | No tail. The slots do 4.8 s of work, since second copies register before the first ones are all live |
| Scan, by node | 100.8 s | 111.6 s | 112.2 s | 112.2 s | 1.11 times | Slots 92% pages and 7% waiting. 3.8 in programs, 1.6 in the kernel, 0.1 on disk, 6.4 idle | No tail |
| The newcomer's catch-up | 0 s | | | 6.2 s | | Slots idle. 3.9 in programs, 1.9 in the kernel, 0.7 on disk, 5.1 idle. The lab's cores rise from 9.5 busy to 14.6 | More work: the last slices' backlog comes from disk, for one consumer |
| **From `create` to live** | **100.8 s** | | | **118.4 s** | **1.17 times** | | |

| Single requests | The limit | Typical | Slowest 1% |
|---|---|---|---|
| Watermark lag | 1 s | 1.05 s | 1.27 s. It was 1.74 s on `161b43ef` |
| Commit to receipt | 15 ms | 21 ms | 700 ms, or 37 ms with `order_by_table` |

## At the limits, after

Each row is one run unless it says otherwise. "One machine" is that of the last table, with the pullers' logs in memory-backed files, since its disk was too small. That is kinder than a disk.

| Run | Build | Result |
|---|---|---|
| A million changes a second, separate machines | `6ff4869f` | Most streams were fresh 25 s after the burst. The five over the hottest shards stayed 130 s behind, since their slices had moved. Hand-overs now wait for such readers, and that was not played again |
| Two million shards, separate machines | `6ff4869f` | The start took 52 s, from 400. The others stayed fresh through the kill and the mass return. Then the empty puller came back and took its slices too soon, and all ended 70 s behind |
| Two million shards, one machine | `294b1cc7` | The start took 26.7 s, with the slots 48% busy. Hardly anything was read again. But the lab's cores were full from the return on, so it is invalid: `audit` lagged 33 s, and those who returned stayed 75 s behind |
| A million tables, separate machines | `190fb2ce` | It started in 278 s, and every row was right. Lag p99 was 81 s, with a million reads of the store |
| A million tables, one machine with its disk | `78f72da6` | **All 11 checks pass.** Start 81 s, lag p99 2.5 s, live in 1.33 times the floor |
| Three times Larkspur, one machine | `294b1cc7` | **Its promises hold.** Start 21.8 s, lag p99 3.9 s, live in 1.36 times the floor. Of the start, 71% of the slots wait for pullers that use 9.8 of their 12 cores |
| The hot range, one machine | `161b43ef`, `cc7fad16` | It never started |
| | `294b1cc7` | Start 6.0 s, lag p99 1.86 s. One part was silent for 12 s, and live took 1.53 times the floor |
| | `78f72da6` | **All 12 checks pass.** Start 5.6 s, lag p99 1.29 s, live in 1.14 times |
| `pullers-fail-tables.yaml`, one machine with its disk | `161b43ef` | Lag p99 3.3 s. The newcomer was not live by 220 s: two logs were lost, and 449,000 reads of the store took 77 s |
| `start-never-ends.yaml`, ten seeds | `78f72da6` | All pass, and start in 7.0 to 10.7 s |
| `burst-then-collapse.yaml`, ten seeds, two at a time | `78f72da6` | All pass. The longest lag is 2.2 to 3.7 s in seven, and 8.7, 12.6 and 15.7 s in the others |
| `zone-lost.yaml` with the store in zones, one machine | `cc7fad16`, `78f72da6` | Both are invalid, since the lab's cores were full as the zone woke. All were fresh by 77 s. One then lagged 5.9 s, and the other passed the scan cap's bound on waiting work, with 101 ms of 100 |

These are one run each of `b5ea4b45` on the one machine. All were valid, with no wrong row, and all but the last had their logs on its disk.

| Run | Lag p99 | Live, over the floor | Verdict |
|---|---|---|---|
| `larkspur.yaml` | 0.51 s | 1.07 | All pass. Start 5.8 s, and 766 s of the pullers' CPU |
| `slow/rivals.yaml` | 1.29 s | 1.19 | All pass |
| `slow/starved-puller.yaml` at 25% | 2.66 s | 1.19 | Only the goal of 2.5 s is missed |
| `slow/lossy-puller.yaml` at 20% | **6.1 s,** for a plain consumer | **Never** | **Promise 5 is broken.** Not traced |
| `pullers-fail.yaml` | 3.3 s, and 1.5 s for Go consumers | 1.25 | All pass |
| `pullers-fail-tables.yaml` | 3.3 s | **Never,** after 463,000 reads of the store | The newcomer fails |
| `extremes/many-tables.yaml` | 2.29 s | 1.34 | Only the goal of 2 s is missed |
| `extremes/hot-range.yaml` | 1.39 s | 1.17 | All pass |
| `extremes/million-changes.yaml` | 2.25 s | **Never,** after 324,000 reads of the store | The newcomer fails. Its logs had 9 GiB each and not the scenario's 12, in memory-backed files |

## What stands in the way

| Gap | The measurement | What would close it |
|---|---|---|
| A cold start takes twice its limit, and at three times the size nearly six times | At Larkspur's size the slots are busy with two copies. At three times, the pullers' cores are | Cheaper registrations, and second copies that wait for every first one |
| The scan takes 1.11 times its floor on one machine, and 1.26 to 1.49 on separate ones | The slots wait 7%, 16% and 30% of the time | A second page queued on each slot, which the scan cap forbids |
| Rows' slowest 1% is 700 ms by default | It is 37 ms with `order_by_table` | The released API promises a checkpoint before each schema change, and that needs every node's next round |
| History is read again at about 5,000 shards a second | The slots are 78% idle meanwhile. [A shard costs a puller 0.4 ms](backfill-floor.md), half of it for its own stream | Not losing the log. Reusing streams would save about a quarter |
| A million changes a second on separate machines | Six pullers of two cores were full. System calls were 17% of their profile, and copying 8%, and no other function had 5% | More cores, or fewer bytes for each delivery |

## Wrong guesses

- The tens of thousands of "feeds" that some runs of `pullers-fail` opened were taken for feeds. They are reads of history, one stream for each shard.
- The extremes were thought to fail for want of CPU. On separate machines they failed with CPU to spare, because the cure for a slow puller made the next one slow.
