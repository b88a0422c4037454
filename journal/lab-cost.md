# A cheaper lab

In `larkspur.yaml` the stand-in used about 1,270 s of CPU, more than the pullers, and the checker about 45% of the consumers' 840 s.
Three times that leaves no room for pullers on 32 cores. The aim was to halve both, with the same messages at the same times and every byte still compared.

**That was met only for the store's large pages and table rows.** Under Larkspur's load a node costs 0.64 of what it did, and the checker 0.59.
Nothing here ran at full size, so whether `threefold.yaml` now fits is not shown.

## Method

All runs had three cores of a busy virtual machine, and passed `safety`. Old (the lab of `dde49c59`) and new alternated three times, with the same product and new seeds.
Cores are from `/proc`, over about six steady seconds. Seconds are for the whole run, cold start included. Shares are from `perf`.

| Load | Measure | Old | New | Ratio |
|---|---|---|---|---|
| Eight of Larkspur's nodes, with a scan | Nodes' cores | 0.95, 1.05, 0.90 | 0.64, 0.59, 0.62 | 0.64 |
| | Placement's cores | 0.14, 0.18, 0.15 | 0.12, 0.11, 0.12 | 0.75 |
| | Store's seconds | 33.9, 33.7, 31.0 | 24.9, 24.8, 23.9 | 0.75 |
| Those shards on three nodes, each change sent to 5.5 consumers | Checker's cores | 0.26, 0.26, 0.26 | 0.16, 0.14, 0.16 | 0.59 |
| | Consumers' cores | 0.59, 0.60, 0.59 | 0.48, 0.47, 0.53 | 0.84 |
| | Consumers' seconds | 11.3, 11.2, 11.7 | 9.8, 9.5, 10.2 | 0.86 |
| The same as 66 tables, at 40,000 changes a second | Nodes' cores | 0.69, 0.68, 0.65 | 0.34, 0.32, 0.40 | 0.52 |
| | Consumers' cores | 1.03, 1.00, 0.90 | 0.84, 0.82, 1.00 | 0.91 |
| A scan of 36 shards of 96 MB | Store's seconds | 20.7, 17.1, 20.7 | 9.9, 8.7, 9.1 | 0.47 |
| | Consumers' seconds | 12.7, 10.6, 12.7 | 12.7, 10.7, 11.2 | 0.96 |
| 500,000 quiet shards on 12 nodes | Store's seconds | 44, 44, 54 | 49, 43, 36 | 0.90 |
| | Pullers' seconds | 38, 37, 43 | 49, 44, 40 | 1.13 |
| | Cold start, s | 22, 22, 26 | 26, 23, 21 | 1.01 |

**About 15% of the consumers' CPU went in the lab, not in the product.** Scaled to Larkspur that is 120 to 135 s of 840.
To credit the Go client, compare two builds with the same `lab/`, or start from about 715 s.

## Each change

The nodes' cores over the unchanged pullers' in the same run, which cancels some of the machine's noise. Two runs each, with the changes added in order:

| Change | Commit | Ratio |
|---|---|---|
| None | `dde49c59` | 0.85, 0.85 |
| Raw socket calls, which leave Go's monitor thread asleep | `35fb88da` | 0.69, 0.71 |
| Pages and messages built in the buffer that is sent, which is not cleared | `25bee227` | 0.65, 0.70 |
| A timing wheel for the heap of shards; rounds that read ahead; cheaper walks over rows | `076155b5` | **0.73, 0.72** |
| Fewer allocations for a registration; gRPC's workers keep their stacks | `b64b037b` | 0.69, 0.68 |
| Heaps on huge pages | `8574337a` | 0.61, 0.62 |

- The wheel lost at first. Each bucket was one linked list, so each cache miss waited for the last. With eight lists, taking the due shards fell from 7.7% of a node to 3.4%, about what the heap had cost.
- A table's row is now written directly: 61 ns, against 797 through the general encoder (`BenchmarkEncodeRow`).
- The ledger reads a batch's marks ahead, from huge pages. It fell from 22% of the consumers to 7%, which is nearly all of the checker's gain. The two parts were not timed apart.
- Huge pages need a kernel that grants them on request. The consumers' own heap does not ask, since a user's program would not.

## The same messages

`TestANodeSendsTheSameBytesAtTheSameTimes` plays a node for 33 s on a fake clock, and hashes every byte of two feeds and a scan with its time.
Its digests were recorded in `dde49c59`, before any of this. It caught one difference: the order of two shards that are due at the very same timestamp, which the heap had left to chance. They now go by id.

The fake clock leaves out gRPC and the kernel, so the report also describes real traffic. Two nodes with cores to spare, two runs each:

| Kind | Messages, old | New | Mean bytes, old | New | Gap or time in a slot, old, ms | New |
|---|---|---|---|---|---|---|
| Live rows | 15,488, 15,807 | 15,121, 15,370 | 11,292, 11,144 | 11,165, 11,334 | 8.45, 8.40 | 8.41, 8.35 |
| Resolved timestamps | 3,184, 3,219 | 3,093, 3,170 | 1,912, 1,925 | 1,915, 1,911 | 200.0 | 200.0 |
| Catch-ups | 30,024, 30,035 | 30,399, 30,767 | 926, 950 | 797, 914 | 2.74, 2.76 | 2.74, 2.71 |
| Pages | 1,200 | 1,200 | 9,675, 9,674 | 9,673, 9,676 | 81.0, 81.0 | 81.1, 81.0 |

Counts and the catch-ups' sizes depend on when the pullers register. On crowded cores a cheaper node is less often late: with eight nodes the gap between rows was 9.0 to 9.6 ms, and is now 8.7 to 9.0.

## What did not help

| Idea | Result |
|---|---|
| Four nodes in one process (`11da7971`) | Nodes cost 0.83 and 0.85 as much, in two pairs. But they wait for each other: a catch-up kept its slot 11 to 21% longer, so the times were not the same. Eight nodes on two threads saved nothing |
| Checking small batches on the goroutine that received them | No gain in one run |
| Keeping goroutines and buffers for catch-ups | The store used 31.5 s, against 31.3, in one run |
| Appending a typed cell in one step | 598 ns a row, against 570 |
| Computing each change's truth once for all consumers | Not built. Verifying takes 280 ns, of which under half could be shared, and fetching it from another core would cost about that |

## What is left

- A node's profile is flat: 30% computes writes, 14% is the kernel's sends, 10% gRPC's, 18% pages and their calls, 9% rounds and 9% Go's scheduler. The kernel's share is the floor for these messages. Much of the rest runs on cold caches, after each sleep.
- A catch-up of 2 ms keeps its slot for 2.7, probably because Go's timers round up to milliseconds. That errs on the harsh side, and was left. It puts a cold start's floor 35% above the model's.
- Registrations got little cheaper, and the cold start of quiet shards did not shorten. The pullers spend as much on one as the store does.
- Typed rows cost consumers twice what raw keys do, but mostly not in the lab. In one profile, building and comparing cells took 13%. The client's decoding took 15%, its merging of tables 8%, and protobuf 13% for the one plain consumer.
