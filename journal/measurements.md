# Earlier measurements

Runs on earlier builds, with their commits, machines and profiles. [docs/performance.md](../docs/performance.md) has the current figure for each claim, and the commands.

Unless a section says otherwise, the store, the pullers and the consumers share one virtual machine with 32 AMD EPYC
cores. A *quiet* machine ran nothing else, though its host had other
tenants. Nine tenths of its free memory had been written once beforehand, as a new virtual machine is slow to touch a page for the first time.
The *other* machine is an ordinary one of the same size, and its figures are one run each. Figures are for `eddb5b8` unless they name another commit.

## Larkspur

500,000 shards on 60 nodes take 400,000 changes a second. Thirty subscriptions follow them, while a new one scans 450,000
shards, 4,000 change leader and 20,000 split or move. There are three pullers of four cores.

```text
bin/fairfeed-lab run scenarios/larkspur.yaml --plot lag.svg
```

| Worst standing subscription | Goal | Quiet, at `a2718f1` | Other, at `9116294` |
|---|---|---|---|
| Lag p99, from 10 to 130 s | 0.75 s | 0.52 s | 0.52 s |
| Longest lag | 1.5 s | 0.71 s | **1.77 s** |
| Lag above the store's own, p99 | 0.4 s | 0.30 s | 0.30 s |
| Commit to receipt, p99 | 50 ms | **71 ms** | **54 ms** |
| The new one's time to go live, over the store's floor of 101 s | 1.2 | 1.09 | 1.09 |
| Duplicates, in 500 million rows | 0 | 0 | 0 |
| Cold start, 500,000 shards | | 9.6 s | 11 s |

**Row latency misses its goal,** through the gateway most. Release `1092ed5` gave 44 ms on the quiet machine. The job needs most of the 32 cores: when the host withheld over half of them, lag grew without end.
A shard that moves has no route for 200 ms, waits up to 80 ms behind running pages, and is resolved about 20 ms
after it has caught up. [latency.md](latency.md) has the stages.

At `eb82d8b` a puller used 2.7 cores in the scan: 24% to apply rows and resolved timestamps, 22% in gRPC's transport, 12% to publish and
sort, 7% to decode, 6% for pages and 4% for its legs.

With TiKV's default interval, `--set store.resolved_interval_ms=1000`, lag p99 is 2.02 s on the other machine. The goal is 2.4 s.

## Machines failing

`larkspur-faults.yaml` on a quiet machine, with its own seed, 621 and 622. All three pass every check.

| Longest lag | Goal | Median | Worst |
|---|---|---|---|
| A storage node is killed (3 s failover) | 4.5 s | 4.0 s | 4.1 s |
| A puller is killed, and returns empty | 2 s | 0.58 s | 0.79 s |
| A storage node freezes | 4.5 s | 3.9 s | 4.1 s |
| A puller freezes, or loses a third of the nodes (Go client) | 3 s | 1.5 s | 1.6 s |

A frozen node leaves its clients' locks on other shards. They hold the watermark until they expire, after 3 s, and are resolved.
Over the whole run the worst subscription's lag p99 is 8 to 10 s. In the one run whose log we read, that came just after the placement server's 5 s outage.

These are on the other machine:

| Scenario | Result |
|---|---|
| `all-pullers-killed.yaml`: all three are down for 20 s | Fresh 20 s after the restart |
| `brief-outages.yaml`: a node pauses for 2 s; half of the nodes are cut off for 4 s | Lag reaches 2.2 s; 5.7 s |
| `slow-consumer.yaml`, at `9fd0557`: a 300,000-shard consumer stops for 90 s | The others' lag p99 is 0.65 s, and it catches up in 15 s |
| `huge-transaction.yaml`, at `a2ce1cd`: 3 GiB through a puller limited to 1 GiB | Within the limit; a bystander's lag p99 is 0.64 s. An earlier build's was up to 43 s when starved of CPU |

## Shards of real size

`real-size.yaml` is a rolling snapshot of 173 GB, through three crashes of its consumer, one of a puller and one of a node. The floor is 661 s.
On the other machine, at `b953177`, it was live after 791 s: 1.197 times the floor, where the goal is 1.2.
**On 8-core machines it met its goal in two runs of four,** live after 757 and 779 s. The others took 1.22 times the floor, and did not finish in 890 s.
In the quickest, standing lag p99 was 1.85 s, the hold was at most 36 s old, 0.11% of rows came again, and a puller needed 1.44 GiB.
The [journal](rolling-snapshots.md#exact-beside-rolling) compares exact and rolling snapshots at Larkspur's size.

## Tight links

`cases/tight-links.yaml` adds a newcomer to links that standing subscriptions fill to four fifths. On 8-core machines at `e5db341`, with three seeds, their lag p99 stayed under 0.6 s,
and the newcomer took 1.2 to 1.5 times what the spare capacity allows. **Uneven links, skewed writes and long round trips miss their goals, and so do separate machines with capped links.**
The [journal](headroom.md#results) has each.

## Cost and capacity

One puller of eight cores, on the other machine.

| Scenario | Load | Goal | Measured |
|---|---|---|---|
| `steady.yaml --bare-reader` | Larkspur's standing job: 2.2 million deliveries a second | Twice the CPU of a reader that only decodes, and 2 GiB | 0.91 times (3.2 cores), 1.6 GiB; rows in 32 ms at p99 |
| `many-rows.yaml` | 1.5 million changes a second, of 32 bytes | Lag p99 under 1 s | 0.26 s, on under 4 cores |
| `wide-rows.yaml` | 400 MiB a second, in rows of 1 KiB | Lag p99 under 1 s | 0.25 s in one run of five; **2.4 to 4.1 s** in the others |

The last two measure from 5 s on, since a cold start leaves a backlog. **`wide-rows.yaml` misses its goal when that outlasts the 5 s.** From 20 s on, every lag that a run printed was under 0.3 s.
`88de958` missed in two runs of three beside these. The likely cause is the heap's growth to 3 GiB: that machine writes 580 MiB a second to new memory, and 13,000 to used.
In the first ten seconds, 45% of the puller's CPU is in copying and clearing memory.

TiCDC's makers publish 190 MiB a second for a node, and advise 16 cores. That figure is their own, on a real TiKV and with
a sink, and was not measured here.

## Sinks

One process on 8 cores of a 32-core AMD EPYC virtual machine pulls the changes and runs a sink of four parts. The store and the destination have the other cores, and are reached over loopback.
Kafka is kfake, which does not replicate. Values are random bytes. Every acknowledged row is read back and checked. These are three runs of 15 s each, at `47156ba`:

```text
taskset -c 8-31 go test ./test/sinks -run '^$' -bench Throughput -benchtime 1x -count 3 -timeout 30m
```

| Sink | Value | Goal | Offered | Acknowledged | Cores |
|---|---|---|---|---|---|
| Kafka, Debezium's envelope | 100 B | 1 million rows/s | 1.2 million | 1.19 to 1.25 million | 5.7 to 6.5 |
| Webhook, signed | 100 B | 700,000 rows/s | 900,000 | 898,000 to 899,000 | 3.8 to 3.9 |
| Parquet, in a directory | 100 B | 1 million rows/s | 1.2 million | 1.20 to 1.21 million | 4.0 to 4.2 |
| Kafka, Debezium's envelope | 1 KiB | 400 MiB/s | 439 MiB/s | 438 to 444 MiB/s | 5.4 to 6.0 |
| Kafka, raw | 1 KiB | 400 MiB/s | 439 MiB/s | 437, 439 and **313 MiB/s** | 4.7 to 5.1 |

The rate rises after the sink has started, so these leave out the puller's cold start. In the run that missed, the first with wide rows on that machine, the puller fell behind the store and did not catch up in time.

To play Larkspur alone, beside a sink, and beside one whose destination is down for two minutes:

```text
go test ./test/sinks -run '^$' -bench BesideLarkspur -benchtime 1x -timeout 30m
```

## Against the baseline

Larkspur on one puller of eight cores and 8 GiB, with every consumer through the gateway. The same lab ran the
[`baseline`](baseline.md) commit and `7098004` in turn on a quiet machine, with seeds 201 to 203. Each cell is the median, then the worst.

```text
bin/fairfeed-lab run scenarios/larkspur.yaml --puller-bin PATH --set seed=201 --set duration_s=155 \
  --set pullers.count=1 --set pullers.cores=8 --set pullers.memory_gib=8 --set timeline.0.via=gateway \
  --set subscriptions.0.via=gateway --set subscriptions.1.via=gateway \
  --set subscriptions.2.via=gateway --set subscriptions.3.via=gateway
```

| | `baseline` | `7098004` |
|---|---|---|
| Lag p99 | 0.71 s; 0.71 s | 0.55 s; 0.55 s |
| Row latency p99 | 88 ms; 90 ms | 46 ms; **116 ms** |
| Go-live, over the scan floor | 1.26; 1.27 | 1.12; 1.14 |
| Puller CPU | 774 s; 786 s | 722 s; 747 s |
| Peak memory | 3.5 GiB; 3.7 GiB | **5.7 GiB; 5.8 GiB** |

Part of the gain is bought with memory: the puller collects garbage less often, within its limit. In the run with 116 ms, the machine's cores waited over 50 s for their host's.

A later pair, of one run each with seed 201 and [the work on CPU](cpu.md) done, gave `baseline` and that build: lag p99 0.71 and 0.52 s, rows in 67 and 38 ms, go-live 1.23 and 1.17, CPU 725 and 691 s, and memory 3.6 and 4.9 GiB.

## Ten minutes of faults

`larkspur-chaos.yaml` draws about 70 overlapping faults at Larkspur's load, with the scan among them. Every subscription must be fresh within 30 s of the last.
No run lost, misordered or invented a row, or moved a watermark back. Each row is one run.

| Seed | Where | Worst standing lag, p99 | The scan is live after | All are fresh after |
|---|---|---|---|---|
| 1 | A quiet machine, at `8aef33e` | 10 s | 172 s | 0 s |
| 12 | The other machine | 13 s | 190 s | 1.4 s |
| 1, and three power losses and four partitions | Separate machines | 24 s | 183 s | 0 s |
| The same | The same | 45 s | 324 s | 0 s, by its record. [A mistake in the lab](checks.md#a-stop-taken-for-a-fault) failed it |

On separate machines the pullers had the quickest that we could find, in one zone with the consumers. **On machines taken as they come, whose tunnels use most of their CPU,
it collapses:** standing lag p99 was [over five minutes](headroom.md#separate-machines). [long-catch-up.md](long-catch-up.md) has the other runs.

## Separate machines

Virtual machines of 2 to 8 AMD EPYC cores, in two zones. Traffic went through tunnels that use those cores, and processors varied by a factor of two.
Each figure is one run, on `8f075b7` unless stated. [scale.md](scale.md) has the other runs.

`larkspur.yaml --set store.nodes=300 --set store.initial_setup_ms=400 --basis promise,derived`, with the three pullers on 8-core machines, the store on ten and the consumers on eight:

| Faults | Lag p99 | Analyst live (bound 170 s) | Verdict |
|---|---|---|---|
| None | 1.23 s | 128 s | Passed |
| 2 ms round trip, a power loss | 3.3 s | 138 s | Passed |

The pullers shared a zone with the analyst. Between zones one TCP flow gets 41 to 99 MB/s; with pullers in both, earlier builds failed (5.0 to 13.1 s), and this one was not tried.

`scale-out.yaml --set pullers.count=N --set timeline.0.changes_per_s=R`, each puller on a two-core machine: sixteen pass 1,450,000 changes a second, and fail 1,600,000.
That is **5.8 times** the best that two sustained (250,000), against a goal of 6.4. It is 7.25 times the best at which two passed every check (200,000).

`tenfold.yaml` has not been run: it needs about 1,000 cores, and 236 could be had. **The largest load that has passed is a fifth of it,** twice Larkspur's,
on ten pullers (`1bc2edf`: lag p99 0.55 s, live in 1.30 times the floor). Three tenths fails on the same machines (`d8f83a2`): one gateway stream
between zones fell 77 s behind, and one puller's tunnel was full.

## Breadth

One puller, the store and the consumers share one virtual machine: 8 cores of an AMD EPYC, and 32 GiB. Every row is checked.
Each figure is one run, and on such machines one build's CPU time has varied by 1.6 times.
Where a scenario makes scans free, its times are CPU alone; a real store adds its own. [breadth.md](breadth.md) has what was fixed.

| Case | Figure | Smaller | Larger |
|---|---|---|---|
| Cold start | Shards | 500,000 | 5,000,000 |
| | Until live | 2.1 s | 29 s |
| | Lag p99, resolved once a second | 1.9 s | 1.2 s |
| | Peak memory | 0.6 GB | 5.2 GB |
| Create, read and delete | Shards | 45,000 | 450,000 |
| | The create call; the delete call | 14 ms; 4 ms | 8 ms; 3 ms |
| | Until live, with its snapshot | 0.9 s | 8.9 s |
| | A bystander's worst lag | 0.22 s | 0.25 s |
| Small subscriptions, a connection each | Subscriptions | 500 | 5,000 |
| | Until all are live | 0.6 s | 5.0 s |
| | Lag p99 of the worst | 0.21 s | 0.38 s |
| | Peak memory | 0.24 GB | 1.6 GB |
| The same on 50 connections, resolved once a second | Subscriptions | 5,000 | 50,000 |
| | Creating all; listing them | 1.9 s; 41 ms | 19 s; 0.4 s |
| | Worst lag | 1.08 s | **50 and 144 s**, in two runs |
| Many ranges | Ranges | 100,000 | 1,000,000 |
| | The create call; describing it | 0.2 s; 0.07 s | 2.6 s; 1.9 s |
| | Until live, with its snapshot | 1.2 s | 7.8 s |
| | Lag p99 | 0.21 s | 0.23 s |
| | Peak memory, with two of them | 0.6 GB | 3.1 GB |
| One hot key | Changes a second | 10,000 | 100,000 |
| | Lag p99 | 0.21 s | 0.21 s |
| | Reading 10 s of its history from the store | 0.8 s | 5.8 s |

20,000 consumers keep within 1.8 s. 50,000 overload the machine, though every row arrives: the consumers take four or five of its cores, and the puller the rest.
Of the consumers' share, 18% is the timers that watch each leg, 17% Go's scheduler, 15% merging, 12% receiving and 10% acknowledging.

Catching up from the log, with 100-byte values. The largest backlog is 1.2 GiB of files, which the page cache held.

| Interface | 1,000 changes | 1 million | 10 million | Changes a second, at 10 million |
|---|---|---|---|---|
| Go client | 22 ms | 0.10 s | 0.75 s | 13.7 million |
| Plain gRPC | 9 ms | 0.29 s | 3.2 s | 3.2 million |
| JSON over HTTP | 8 ms | 0.41 s | 4.5 s | 2.3 million |
| `consume --json` into a pipe | 47 ms | 0.46 s | 3.7 s | 2.7 million |

## The history check

The check of commit `46baa67` has a client that can still read from release `1092ed5`. With `--seed 3 --duration 20s`, that release passes `--extras none` and fails these:

| `--extras` | Breaks | How |
|---|---|---|
| `r-keys` | `complete`, `bank` | Changes to `r` keys never come, and a watermark is 2^64-1 |
| `takeovers` | `takeover` | The replaced copy is handed its buffered rows |
| `imports` | `positions` | An old session can subscribe and acknowledge, and a position of a discarded generation is accepted |
| `positions` | `positions`, `errors` | Both kinds are accepted, and displace the consumer |
| `pipelined` | `genuine` | A delete comes as a put |

With the check of `54dad2a`, it also breaks `delivered` on `--seed 3 --extras flapping`.

An even seed gives pullers 64 MiB and two scan slots a node. With many shards or subscriptions, or too few processors, such a run can take minutes to become fresh,
or outlast the check's patience and break `delivered`. These have done so on four shared cores, on builds before release `1092ed5`:

| Run, with `--extras none` | Why |
|---|---|
| `--seed 90021 --subscriptions 300 --writers 1 --duration 20s` | It fills four cores by itself |
| `--seed 60018 --shards 3000` | The busiest node's two slots need 154 s for its pages |

With `--extras all`, 77 of 78 new seeds passed at `b953177`, on 8-core machines. Some even seeds were still not fresh after two minutes, and 5026 broke `delivered`.
On earlier builds, so have 2036, 4056 and `--seed 412 --fault-gap 700ms`.

## Locks that a lost node strands

In `larkspur-faults.yaml`, a frozen node may cost 4.5 s. `1092ed5` takes 3.9 to 4.1 s. Seven full runs from `d75a2ff` to `b45ad9f` took 4.3 to 6.3 s, and five of them missed; in most, other work or the host took some of the CPU.
One miss, of 4.8 s, came on a quiet machine on which `1092ed5` had just taken 4.1 s. So it is a regression, and we have not found its cause.

In the three plots that we read, most streams are back near 1 s after about 4 s. Those over the range with real transaction clients stay at 3.5 s for the whole freeze, which is a lock's 3 s of life and a sweep. Every miss is a spike of about a second on that plateau.

| Suspect | Evidence |
|---|---|
| The second registration after [a missed round](missed-rounds.md) | Ruled out: without it, two shortened runs took 5.8 and 4.0 s |
| A first try at a lock has 250 ms for a slot, a route, a connection and the call, and a second waits for the next sweep | Three of the runs that missed logged such a time-out, and one did not. Not tried: leaving the wait for a slot out of the 250 ms |
| Locks are reported by the sweep once they are 3 s old. `1092ed5` set a timer for each transaction's expiry | Not tried |

## Cost of the catalog

Measured before `c298870`, with `GOMAXPROCS=4 go test ./internal/control/catalog -run XXX -bench .` on a shared AMD EPYC machine, with etcd in the same process and without fsync.

| Operation | 5,000 subscriptions | 50,000 |
|---|---|---|
| Loading at start | 58 ms | 780 ms |
| One create and delete | 3.0 ms | 2.7 ms |
| One acknowledgement, within the budget | 1.2 ms | 1.1 ms |

| Operation | 100,000 ranges | 1,000,000 |
|---|---|---|
| Create and delete | 130 ms | 1.7 s |
| Loading on another puller | 100 ms | 1.5 s |

## Breadth at the last release

These were published with `c298870`, and some came from builds before it. One puller, the store and the consumers share 8 cores and 32 GiB. Each figure is one run, and on such machines CPU time varies by 1.6 times.
These scenarios make scans free, so a real store adds its own time.

| Case | Size | Result |
|---|---|---|
| `five-million-shards.yaml` | 5 million shards | Live 29 s after a cold start, in 5.2 GB. Lag p99 is 1.2 s, resolved once a second |
| `breadth/create-and-delete.yaml` | 450,000 shards | The create takes 8 ms and the snapshot 8.9 s. A bystander's worst lag is 0.25 s |
| `breadth/many-subscriptions.yaml` | 5,000, with a connection each | All live in 5.0 s, in 1.6 GB. Lag p99 is 0.38 s |
| `breadth/many-ranges.yaml --set store.data.0.rows_per_shard=400 --set subscriptions.0.pieces=1000000 --set timeline.0.pieces=1000000` | A million ranges, twice | The create takes 2.6 s and the snapshot 7.8 s, in 3.1 GB. Lag p99 is 0.23 s |
| `breadth/hot-key.yaml --set writes.0.changes_per_s=100000` | 100,000 changes a second to one key | Lag p99 is 0.21 s |

In `test/breadth`, a puller of eight cores serves consumers of one shard each, over 50 clients. The store resolves once a second, so 1 s is the least lag.

| Consumers | Machine | Worst lag of any, in each run | The puller |
|---|---|---|---|
| 20,000 | 8 cores, half of them the puller's | 1.4 and 1.5 s | 1.3 cores |
| 50,000 | 32 cores | 1.1, 1.4 and 1.4 s. When all leave and return, they are fresh in 32 to 36 s | 2.1 cores and 3.5 GiB |
| 100,000, one for each subscription that the catalog allows | 32 cores, shared with other work | **19 and 28 s** | |

The same benchmark also reads a backlog of 10 million changes of 100 bytes from the log, on 8 cores:

| Interface | Changes a second |
|---|---|
| Go client | 13.7 million |
| Plain gRPC | 3.2 million |
| `consume --json` into a pipe | 2.7 million |
| JSON over HTTP | 2.3 million |

## With one copy and progress by range

The manual's figures with second copies are from [a later build](second-copies.md#with-every-step-in), and its others on 32 cores from `104a21e`. `larkspur.yaml` ran three times there, alternately with `c298870`:

| | `c298870` | `104a21e` |
|---|---|---|
| Pullers' CPU | 1,196, 1,159 and 1,178 s | 920, 926 and 934 s |
| Cold start | 7.7 to 11.8 s | 4.2 to 4.3 s |
| Live, over the floor | 1.08 to 1.10 | 1.06 to 1.08 |
| Lag p99: median and worst | | 0.50 s; 0.59 s |
| Commit to receipt, p99: median and worst | | 23 ms; **70 ms** |

Those on separate machines and on 8 cores are from builds between `215a141` and `bbe58a0`. The three pullers on capped links ran on a build an hour older.

One copy made a puller's faults dearer. In `larkspur-faults.yaml` a kill cost 0.64 to 1.4 s with standbys and now 4.7 s, and a freeze or partition 1.2 to 2.5 s and now 18.6 s.
The second was more than registering the shards explains, and [was traced later](frozen-pullers.md). The worst of three runs was then 4.0 s for a kill, and 5.2 s for a freeze or partition.

## Full links, thin paths and large shards

Each of these runs on one machine, of 8 cores unless it says otherwise.

| Scenario | What is short | Result |
|---|---|---|
| `cases/faults-on-full-links.yaml` | Links, while machines fail | In its first 105 s on twelve cores, the longest lag is 7.9 and 8.1 s, and **43 s** on a starved host, where the goal is 15 s. **On five crowded cores, streams do not catch up** |
| `cases/contended-clients.yaml` | Locks | The longest lag is 4.0 to 4.1 s in three runs |
| `cases/tight-links.yaml` | Links, which are mostly full before a newcomer | In its first 105 s on ten cores, standing lag p99 is 0.45 and 0.55 s, and the newcomer is live at 85 s. On a starved host the p99 is **1.06 s**. [The journal](packing.md) has every run |
| `paths/consumer-link.yaml` | A consumer machine's link | Lag p99 is **2.0 to 2.7 s** in four runs, where the goal is 1 s |
| The other four in `paths/` | A storage machine's link or CPU, or single flows | Lag p99 is 0.24 to 0.49 s |
| `overload/skewed-writes.yaml` | One puller's link | On five cores the newcomer is live at 103 and **121 s,** where 120 s is allowed |
| `real-size.yaml` | Scan slots, for 173 GB in shards of 96 MiB | Live in **1.21 times** the floor. No task waits over 200 s. In twelve cold starts, at most 86 ms of work waited at a node, where the scan cap allows 100 |
| `soak.yaml` | Memory | It grows 1.08 and 1.13 times in two runs, on machines of 4 cores, where 1.2 is allowed |
