# A newcomer's backlog, when its log is lost

## The problem

An exact snapshot of tables cannot pass its first DDL, so the changes of a whole scan wait in the pullers' logs: 9 GB in `pullers-fail-tables.yaml`, and 14 GB in `extremes/million-changes.yaml`.
In neither was the newcomer live when the run ended. Both read most shards from the store again, at 5,000 a second with the slots 78% idle. We blamed the gRPC stream that each shard takes, and meant to multiplex them.

## What the trace showed

We sampled each puller's CPU, reads, disk and deliveries every 4 s, at full size. The streams were the least of five causes.

| Cause | The measurement | The change |
|---|---|---|
| A full disk took the oldest file of every slice. A slice that lacks its first change is read from the store whole, so a disk that was a little too small lost them all | From reading, and a unit test | A pin that has lost its start awaits nothing. A spare copy goes before one that will be read, and a larger file before a smaller |
| The consumer sorted a gigabyte at a time, on the goroutine that reads the legs | 3 GB took 13.5 s, with stalls of 6.7 s | Steps of 48 MB through one radix index: 6.6 s, with one stall of 1.3 s |
| One slot read the hottest shard. Each of its keys is longer than a page, so no catch-up paused, and only a pause offered a cut | Two lulls of 12 s, in reads of 33 and 36 s | A long key offers a cut too |
| Held pieces learned that their logs were gone only when their turn came, so the reads came one after another. The leg that followed a hold also ignored its refill | Four lost slices began at 170 s, 17 s after the loss. The refill is from a unit test | A held piece reads on once its slice's pullers lack its log. Any leg uses a refill that has its debt |
| A draining puller counted only legs, and a held piece has none | A tenth of the scenario | It waits for those that probe too |

## Figures

Each is one run on 32 cores. All were valid but the last, whose lab was full during the burst. No row was wrong.

| Scenario | Build | Scan ends | Live, over the floor | Catch-ups sent | Standing lag p99 |
|---|---|---|---|---|---|
| `pullers-fail-tables` | Before | 145 s | Never | | 3.3 s |
| | The log and the sort | About 148 s | 2.03, after the writes had ended | 9.2 GB | 2.96 s |
| | All five | 148 s | **1.61** | 3.7 GB | 2.82 s |
| The same, with a kill in place of the last stop, and seed 77 | All five | 149 s | **1.64** | 5.9 GB | 2.84 s |
| `million-changes`, with 9 GiB of log | Before | | Never | | 2.25 s |
| The same, with its own 12 GiB | The log and the sort | About 131 s | 1.42 | 0.8 GB | 15 s, invalid |

The last two rows differ in their disks too, so they do not show what the log's rule gains.
[A tenth of the first](scenarios/pullers-fail-tables-tenth.yaml) never had the fault: it went from 1.39 to 1.33. Its debt fits in the consumer's memory, and its hottest shard in one slot.

The stop's drain now lasts about 35 s where it took 17, since the newcomer reads that puller's log to the end.

## What stands in the way of 1.5

The scan itself takes 1.37 times its floor through four faults. The catch-up then takes 24 to 26 s, for about 58 million changes that one consumer decodes and checks, with the pullers half idle.
So even a free backlog would leave about 1.55. It takes more parts, or a rolling snapshot, which owes none.

## What was not built

| Option | Why not |
|---|---|
| Reuse each read's stream | [One puller](scenarios/history-speed.yaml) reads 9,000 nearly idle shards a second on 1.5 cores. Opening, draining and cancelling streams is about a third of that, and each read would have to deregister instead. The rest of the profile is flat. With full-size debts, a puller of four cores reads 7,000 to 10,000 a second |
| Hold the whole backlog on the consumer's disk | No puller's failure could lose it, but every newcomer would write 9 GB there |
| Group held changes by DDL, and not sort them | About a third of the sort's cost, by its profile. But 100 DDLs a second need the sort anyway |
| Read a peer's log | Once held pieces read from the puller that has the log, no case was left for it |

Reading on has a price. If the scan has only one DDL, that history could have passed straight through afterwards, and it now crosses the stream's disk. It takes at most half of that.

## Two million shards, on separate machines

One run had eight pullers of two cores, whose hosts withheld a third. It is invalid, and its logs show two things.

- **Those who returned made no headway for 40 s.** Most pullers had given up their second copies in the cold start, so the killed one's slices came from the store. Two heirs with full CPUs read 35,000 and 62,500 shards in 24 and 51 s.
- **One node ended its scan 60 s after the others.** Each puller reads [one row of each table](proving-imports.md), the stand-in charges each a page's 80 ms, and all 500 tables begin on that node. That is 53 s of its six slots.
  Making those reads pages of low priority was built and dropped. In any long scan a pass would then outlast the GC safepoint, and an import would have every table scanned. Pullers could share one pass.
