# What a change costs at each hop

## The problem

`tenfold.yaml` never went live on 24 pullers, at 4 million changes a second or at 2. Halving the rows hardly changed the pullers' CPU,
the busiest took in 2.2 to 2.5 times the median, and the logs were full of silent nodes.

## Does cost follow the cluster's size?

[wide.yaml](scenarios/wide.yaml) is the same 100,000 changes a second for 20 s, on 49b2120 and 20 cores of a shared machine. Each figure is one run.

| Nodes | Pullers | Pullers' CPU | Store's CPU | Cold start | Lag p99 |
|---|---|---|---|---|---|
| 60 | 3 | 75 s | 152 s | 3.9 s | 0.28 s |
| 60 | 24 | 230 s | 169 s | 2.7 s | 0.33 s |
| 600 | 3 | 150 s | 1,188 s | 54 s | 1.49 s |
| 600 | 24 | | | Never; 103 s behind when stopped | |

It does: eight times the pullers cost three times as much. But 600 node processes fill the machine by themselves, so the last two rows say little about
the pullers. The rest was measured on separate machines, where [many-nodes.yaml](scenarios/many-nodes.yaml) gives three pullers the share that thirty would have of tenfold.

## The roofline

This is one puller of 32 in `tenfold.yaml`, during the scan. It owns 125,000 changes a second and stands by for as many. A change has 150 bytes of value.
The bytes and times for each change were measured on Larkspur, and the rest is arithmetic.

| Hop | Needed for each change | Spent | In all |
|---|---|---|---|
| Store to puller, bytes | 180, once | 520, twice: a prewrite with the old value, and a commit | 130 MB/s in |
| Store to puller, messages | None: 600 nodes' rounds are 3,000 a second | 0.3 for each copy, since a node flushes to each puller every 8 ms | Up to 75,000 a second |
| Store to puller, packets | 2,200 a second, of 60 KB | One for each message, and 0.6 back | 72,000 in and 44,000 out, measured |
| Read, decode, join, sort, log | About 0.1 µs, to copy it three times | 2.6 µs, twice | 0.65 cores |
| Resolved rounds | One number for each node | 0.2 µs for each of 312,000 shards, five times a second | 0.3 cores |
| Puller to consumers | 180 bytes, 6.4 times with the analyst | The same | 144 MB/s out |
| Through gateways | Nothing | 180 bytes in and out, 0.6 times | 13 MB/s each way |
| Snapshot | 180 bytes a row, in and out | The same, and 250 µs a page | 22 MB/s each way, 0.35 cores |

So a puller needs under 2 cores of its 8, besides its sockets, and **345 MB/s both ways together**. On 24 pullers that is 460.
These machines' tunnels carry [350 to 400 MB/s](scale.md#what-the-network-allowed) at best, and 45,000 to 70,000 packets a second inbound.
Packets run out first, at any rate of changes. Bytes are next.

## What each design would change

| Design | Packets in | Bytes, both ways | A puller's death costs | Outcome |
|---|---|---|---|---|
| As it was | 75,000 | 345 MB/s | 0.6 s | |
| [Paced feeds](pacing.md) | 20,000 to 30,000 | 345 | 0.6 s | **Kept** |
| [Standbys fed by their owner](standby.md#a-standby-fed-by-its-owner) | 70,000: half the rows still fill every flush | 325: 65 fewer from the store, 22 more each way | 3.6 to 4.7 s at Larkspur's size | Built, and lost |
| No standby | The same | 280 | As much | Lost earlier. A full puller still sheds its standbys |
| One puller reads each node, and passes changes to their owner and standby | 6,000 | 370 | At least 2.8 s, for every subscription: 8,300 shards through each node's six slots | Not built |
| Two such readers for each node | 8,000 | 480 | 0.6 s | Not built |
| Compression | The same | At most 12% less of what goes out: the lab's values do not compress | | A stream may ask for gzip |

Few readers for each node is the only design whose messages do not grow with the nodes, and pacing only bounds their packets up to about 500 nodes.
It was left because it adds bytes, which are the next limit, and makes a node's registrations the unit of failover.

## What was guessed wrong

- Standbys were taken for half of the messages. They are half of the bytes, and almost none of the messages.
- The busiest puller was put down to overload spreading. It was [the first cut](slices.md#the-first-cut-goes-by-rows).
- On machines of two cores the puller is not the limit. At 250,000 changes a second it used 0.6 cores, and the machine 1.6 to 1.8.
