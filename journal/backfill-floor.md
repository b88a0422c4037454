# Why backfills miss their floor

Each figure is one run. The goals are 1.1 times the floor, and 1 GB for each second of a puller's CPU. **Neither is met.**

## Tables against raw keys

The newcomer of `larkspur-tables.yaml` was live in 1.21 times its floor of 101 s, in each of two runs on 32 cores. With raw keys it takes 1.08.

We had suspected the scan. It ends after about 110 s, as with raw keys. The other 12 s are the catch-up, in which the consumer reads the 40 million changes of the meantime.
That is bound by the consumer: of its profile then, decoding is 21%, rendering the cells for the lab 9%, the lab's check 20% and the client's merging 11%. More parts, or a rolling snapshot, should avoid it. Neither was run.

## A terabyte

| Run | Cores | Times the floor | GB for each second of CPU |
|---|---|---|---|
| A tenth of `terabyte.yaml`'s data | 32, EPYC | 1.29 | About 0.5 |
| [terabyte-slice.yaml](scenarios/terabyte-slice.yaml) | 4, Xeon, shared with the store | 1.14 | 0.30 |

In the first, about 5 s are the start and the tail, and between them the scan runs at 90% of the floor's rate. The whole terabyte was not run.
The pullers' profile is flat: writing to sockets 25%, reading them 10, cutting pages 8 and filtering them 6. So 1 GB takes [pages that go out as they came](page-copies.md#what-is-left).

### Where the slots idle

[terabyte-slowed.yaml](scenarios/terabyte-slowed.yaml) has the terabyte's nodes, pullers, parts and pages at an eighth of the speed, so that four cores carry it. The slots allow 262,000 rows a second.
Some nodes had 25 reads waiting while others had none. Each job evened out only its own reads, and those of a job that waits behind more urgent ones keep their memory wherever they fell.

| A job's next read goes to the node with the fewest reads | Thousands of rows a second, in turn | Of what the slots allow |
|---|---|---|
| Of that job | 244, 249, 250 | 95% |
| **Of the whole puller** | 252, 254, 251 | 96% |

The rest is 1.5% for setting up pages of 1 MB, and 3% between pages. So with CPU to spare, the middle of a terabyte is within 1.04 times its floor.
But shards fall due in key order, so one puller had two thirds of the slots. At full speed that is 1.3 GB a second, where its two cores move 0.9. We take that, the killed puller and the tail for the rest of the 1.29, and have not shown it.

### What stands in the way of 1 GB

`snapshot-speed.yaml` still takes 2.3 s of CPU for a GB. The kernel's two copies are 24% of that, and a bare relay needs 0.7 s. Our three copies and their cache misses are 33%.
About a quarter is the fixed cost of pages, which are 355 KB there, since the gate keeps work in small steps while the CPU is full. No one part is worth more than a sixth, and 1 s would need all three gone.

Pages of up to 4 MiB, in place of 2, were run side by side on 16 cores each. Both were live after 97 s, but the host took a quarter of the CPU, so that says little. They were not kept.

## History at the pullers' speed

In `pullers-fail-tables.yaml` a newcomer's backlog was read again from the store, at 5,000 shards a second with the slots 78% idle. We had suspected the refill, or the jobs' memory.
One puller reading 30,000 to 40,000 shards' history showed neither: it is CPU. A shard of 18 KB costs 0.25 ms and one of 50 KB 0.4 ms, of which about 0.12 is its own gRPC stream, and the gate stops a newcomer at about 70% of the cores.
Filling 360 slots would take 20 cores. One puller had 220,000 of those shards, one 140,000, and the third none. That run also had lulls after its writes ended, which the small ones did not.
Streams that are used again would save about a quarter, and were not built. Only a hand-over that keeps the log saves much.
[A later trace](lost-backlogs.md) found what the lulls were, and that the consumer's sort was a limit too.
