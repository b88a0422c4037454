# The lab computes its data

## Problem

Larkspur has 44 million rows and 400,000 changes a second, any node must be able to take over any shard, and the checker must know the truth about
2.2 million deliveries a second. Storing and replicating that would cost more than the product under test.

## Options

| Option | Verdict |
|---|---|
| One global sequence of changes, indexed by time | Not built. Every node would enumerate every change to find its own |
| Rows in power-of-two rate classes, with counts in closed form | Not built. Counting is cheaper, but Zipf's law becomes a staircase and the code is far harder |
| A rate for each row, the n-th change in the n-th period | Built. Checking a row took 239 ns and counting 117 ns a row (`go test -bench . ./lab/workload`) |

A node keeps a heap of only the rows that change within 24 s, and examines a shard's other rows again after that.

Time 0 is not known when the store starts, yet writes should already be running when subscriptions register. So placement picks time 0 half a second ahead,
and a node that has not heard of it stays within half a second of its last contact. No answer about the past can change.

## What cost CPU

I expected encoding to, and wrote it by hand. It hardly shows in a profile. On a busy, shared 32-core AMD EPYC virtual machine, three nodes at Larkspur's
load per node (25,000 shards, 20,000 changes/s, two registrations a shard) took, with placement's 0.1:

| Change | Cores |
|---|---|
| A step every 4 ms, `GOMAXPROCS=2` | 1.22 |
| `GOMAXPROCS=1` | 0.86 to 0.95 |
| A step every 8 ms, fixed gRPC windows, registrations inline in the shard | 0.65 |
| Touching 32 due shards before advancing any, so that cache misses overlap | 0.58 |
| A timer slack of 300 µs, which quiets the Go runtime's monitor thread | 0.50; not kept, as it stretches the 2 ms catch-up setup |

The costs are system calls, thread wake-ups and cache misses. Single runs of 4 to 6 s on that machine, with a load average over 40 and readers that decode every row:

| Load | Nodes | Store's cores |
|---|---|---|
| Larkspur, a million registrations, every slot serving pages | 60 | 8.4 |
| 1.5 million changes/s of 32 bytes | 20 | 6.2 |
| 410,000 changes/s of 1 KiB | 20 | 4.6 |

Making the million registrations took 188 CPU-seconds, and is the lab's dearest moment.
