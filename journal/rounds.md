# The cost of a round

## The problem

Every 200 ms Larkspur's nodes list 500,000 shards, and with second copies each is listed to two pullers. That was 13% of the pullers' CPU during a scan, or 165 ns for each listing.
Decoding an id takes under 10. The rest was cache misses: a shard was looked up when it was listed and again when it was published, its timestamp was written into the table,
and each tick read the whole table again to find the minima, since every leaf has a shard of nearly every node.

## The options

The shares are of one puller's CPU, with 24 nodes, 150,000 shards and 120,000 changes a second. `BenchmarkRounds` has 333,000 shards, listed in random order.

| Design | Listing | Publishing | Minima | Benchmark, ns a shard |
|---|---|---|---|---|
| Before, five runs | 5.6 to 6.1% | 5.8 to 6.4% | 4.0 to 4.6% | 82 to 106 |
| 1. A bit for each listed shard in place of the second look-up, and the roster read in order first (`a9833179`), three runs | 5.4 to 5.8% | 4.0 to 4.3% | 4.0 to 4.7% | 39 to 79 |
| **2. One timestamp for each node,** three runs | 4.9 to 5.2% | 0.9% | 2.1 to 2.3% | 27 |

In the second, an entry of the table is either on its node's clock or has a timestamp of its own. A leaf keeps the set of its clocks and the lowest of the rest, which a round does not change.
A minimum is then a union of bit sets. Each listed shard is still looked up, since the clock may move only past those that the round has named.

Two rules keep shards from leaving and joining the clock in every round. Those within 50 ms of the furthest count as one, at their lowest. And a round is shown when all of the clock's shards are listed, or else a tick later.
So a subscription can be up to 50 ms later for a brief lock in a shard that is not its own. Nodes with under 128 shards have neither rule.

## What was guessed wrong

- The first design halved the benchmark, and gave 2% of a running puller. The benchmark's table stays in the cache between rounds, and a puller's does not.
- A minimum with four independent comparisons gained nothing, for the same reason.
- The shared timestamp was twice put aside by arithmetic. With exact timestamps, the shards that brief locks hold would dirty a third of the leaves in each tick. Only the slack made it pay.
- Guessing that a list comes in the roster's order would skip the look-up on the stand-in. TiKV sorts its lists by timestamp, so that was not built.

## Rows

Rows are as bound by memory, and three small changes gave about 2% together: timestamps decoded eight bytes at a time (decoding fell from 5.8–6.7% to 5.3–6.0%),
`tso.Sub` without `time.Time` (it was 0.6 to 1.5%), and no read of a shard's remembered commits for a prewrite (within the noise).

## The second copy

With the same load on three pullers, they took 0.83, 0.93 and 0.97 cores with one copy. With two they took 1.11, 1.31 and 1.51, the last while the standbys were still registering.
So the default costs about a third more, since a standby reads, joins and sorts every row as its owner does.

## Registrations

A cold start of a million quiet shards, with three pullers and the stand-in on four cores, cost the pullers about 45 µs a registration. The profile is flat but for these.

| Change | Share of the pullers' CPU before |
|---|---|
| A leg counts a frontier's steps before it builds a report that it cannot afford to send | 11% |
| The queue pops its first task, and does not search for it | 2.9% |
| Requests reuse one message and a pooled buffer | About 2% |
| A split keeps its leaf's summary, and loads are counted from the summaries | 3.8%, while second copies register |

Together with the clock, a whole run's CPU fell from 86 to 102 s (three runs) to 73 to 96 s (five). The cold start took 27 to 44 s before and 22 to 39 after, so no gain in time is shown: the stand-in takes over half of the cores.

A timer on the feed's mutex found something worse. A stream that came to a standby moved every queued registration of its keys to another class in one hold, of up to 2.2 s.
That looks like a frozen puller, from which more streams move. They now move 1,024 at a time, and the longest such hold was 0.13 s.
Lag p99 was 1.7 to 7.6 s in six runs before that, and 2.0 and 2.2 s in two after. It comes while the second copies register, which fills those cores.

Not built: decoding routes by hand (5%), and queueing ranges in place of shards, which would spare each waiting shard its ticket and its attempt.
