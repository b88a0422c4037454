# History at the store's speed

## The problem

A lost backlog came back at [5,000 shards a second](backfill-floor.md#history-at-the-pullers-speed), with the slots 78% idle and 0.25 to 0.4 ms of a puller's CPU for each shard. A cold start registers 80,000 a second.
Reusing streams had been put aside as worth a quarter. The goal was 25,000 a second at Larkspur's size.

All figures are from a 32-core Xeon that seven other jobs shared, at a load of 60 to 190. CPU seconds are steadier than times. No run had a wrong row.

## The limit

In [history-larkspur.yaml](scenarios/history-larkspur.yaml) a consumer owes 60 s of 500,000 shards, beside Larkspur's 30 subscriptions. A shard has about 16 KB on average, and the debts follow Zipf's law.

| Resource | How it was counted | Shards a second |
|---|---|---|
| Slots | 360, at 2 ms and under 0.7 ms for the bytes | 130,000 |
| The nodes' bytes | 60 at 84 MiB/s | Over 300,000 |
| The pullers' CPU, before | The 9 cores that live changes leave, at 0.21 ms | 43,000 |
| The pullers' CPU, now | The same, at 0.12 ms | 75,000 |

**Our first guess was wrong:** the former build read this at 22,000 a second, not 5,000. That figure was of one or two pullers, behind a newcomer's gate and [other lulls](lost-backlogs.md).

## What the CPU and the slots paid for

This is one puller's profile in [a third of that scenario](scenarios/history-third.yaml), before.

| For each shard | µs |
|---|---|
| A gRPC stream: opening it, its reader and writer, a goroutine to drain it, and their wake-ups | 75 |
| A way through the job, the gate, the slots and the safepoint's check, with new goroutines, stacks and timers | 45 |
| The rows: decoding, pages, the refill's sort and its writes | 30 |

Every slot was lent, but a node worked for only 4 ms of the 9 for which a read held one. The rest was hand-offs between goroutines, and the way to the home whenever another lane waited.
So the slots were idle for the same reason that the CPU was busy. The refill's sort was a twentieth, and memory was no limit.

## The design

1. **A read has a connection to itself, which is kept.** Its goroutine reads the socket. Each registration has a new request id, and is deregistered. A connection serves another read only once the node has confirmed that, so an idle one holds none of the node's memory.
2. **Messages are read an event at a time.** TiKV cuts a catch-up into events of 32 KiB, and joins up to 6 MiB of them. None of that is held whole, so ordinary rows and locks need no memory beyond their pages. The look-up of large locks is gone.
3. **Up to 16 short reads of a node form a run.** It passes the gate and takes a slot once, reads one shard after another for about 60 ms, and ends their registrations in one write. One of them is at the node at a time, so the cap holds as before. Hot, large and failing shards go alone.
4. **A quick job has more shards in hand,** up to five times. Each is read only as far as the store had resolved it when it was taken, so a slow job keeps the old window.

Runs of different jobs share shard by shard. In the unit test six jobs read 300 shards 400 to 620 times, where they had taken 860 to 1,070 reads.

| Not built | Why |
|---|---|
| One stream for all of a node's reads | It has one window and one queue at the node. A paused or hot read would hold the others up in their slots, so large shards would need a second way |
| History on the live feed's stream | A catch-up waits for that stream's backlog, and the feed would wait for history |
| More reads at a node than the cap, as registrations have | It would hide the round trip. But no window can be sized for debts that differ a thousandfold, and the cap on history is a promise |
| Raw reads of hot shards, which have an upper end | The stand-in does not charge them for long values, so it could not show whether they are quicker |

## What each change gains

These are single runs of the third, on four cores beside a lab that filled its own four.

| Build | The read took | The puller's CPU meanwhile, with its live work |
|---|---|---|
| `5279afcc` | 15.8 s | 38 s |
| Kept connections, and events | 13.4 s | 33 s |
| And runs | 10.5 s | About 23 s |

Kept connections alone gain little, as the earlier pages said. Each read still had its own deregistration and its own way through the scheduler.

## Old against new

They ran alternately, on seeds 11 to 13. All three old runs of the third were invalid, since they filled the lab's cores too.

| Scenario | Figure | `5279afcc` | `e5c59d9e` |
|---|---|---|---|
| The third | The read, s | 16.6, 22.0, 15.7 | 10.4, 9.3, **18.2** |
| | The puller's CPU meanwhile, s | 45, 42, 40 | 23, 22, 27 |
| | The standing lag's p99, s | 1.5, 1.8, 1.5 | 1.3, 1.1, 1.5 |
| [Two hot shards of wide rows](scenarios/history-hot.yaml), with a debt of 20 s | The longest lag, s | 31.4, 30.2, 31.2 | 26.8, 26.7, 28.0 |
| | The puller's CPU in all, s | 37, 37, 33 | 27, 28, 28 |

The slow new run was not traced. Six slots need 4.3 s for a hot shard's debt, since a catch-up reads up to the present, so that lag cannot be under 24.3 s.

## At full size

| Build | Seed | The read | Shards a second | Pullers' CPU meanwhile | Standing lag p99 |
|---|---|---|---|---|---|
| `5279afcc` | 1 | 22.2 s | 22,000 | 157 s | 1.5 s |
| Runs, before `d49a9210` | 1 | 13.2 s | 38,000, and 50,000 in the middle | 95 s | 1.4 s |
| `e5c59d9e` | 7102 | 21.6 s | 23,000 | 132 s | 2.1 s |
| `2ed7b752` | 7102 | 11.1 s | 45,000 | 89 s | 1.2 s |
| `5279afcc` | 7102 | 25.8 s | 19,000 | 189 s | 1.5 s |

The third of those waited at the gate with its pullers at 2.5 cores of four, probably since other jobs had the rest. It also read 37,800 shards twice, after [a piece had moved](bugs/a-moment-of-slowness-ends-a-refill.md). The fourth has that fixed, but the machine was quieter too.
The times are from samples a second apart.

This is where the time went in the second:

| | |
|---|---|
| The read, and its limit | 13.2 s, against 3.8 s for the slots and 6.7 s for the CPU |
| When the pullers finished | The first after about 11 s, and the last after 13. The first 2 s are the wait for other consumers with like debts |
| The pullers' 12 cores | 3 for live changes, 5 for history, and 4 idle or taken by others. A fifth of history's is the write of each request |
| The slots | All lent. A read holds one for 7 ms, of which the node works 3 |
| After the read | The consumer takes the debt in about 10 s more, and the pullers are mostly idle |

## Reads that were thrown away

| Case | Now |
|---|---|
| A refill that outgrows the disk | It [sends the keys that it has](bugs/full-refill-is-read-again.md) |
| A piece that moves from a slow puller | It [first bears the slowness](bugs/a-moment-of-slowness-ends-a-refill.md). A refill still does not go with a piece that moves |
| A cancelled leg | Unchanged. Its refill is kept for 30 s, and key order loses only the pages in memory |

We first let a full refill keep its last buffers in memory. The model's small debts then fitted there, so its tests of full disks tested nothing. The refill now stops before the disk is full.

## What stands in the way

- **A slot's round trip.** Over half of a slot's time is the way to the node and back, and the wait for a processor at both ends. Only more reads than the cap would hide it.
- **The consumer.** One process takes a debt about as quickly as the store now gives it, and only after its refill is whole.
- **A newcomer to tables that loses every log.** In [history-newcomer.yaml](scenarios/history-newcomer.yaml), one invalid run, the scan and the history ended at 165 s with the slots 12% idle. But the newcomer was 117 s behind at 230 s.
  Its history came in key order across three schema changes. Three legs were cancelled, their slices were read again, and nothing flowed for 20 s while the pullers were idle. We suspect [the stream's own disk](bugs/table-debt-is-read-again-for-each-ddl.md), and did not trace it.
