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
| Watermark lag | 0.5 and 1 s, since nodes resolve once a second | 1.20 s, 4.5 s | 1.09 s, 1.6 s |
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
