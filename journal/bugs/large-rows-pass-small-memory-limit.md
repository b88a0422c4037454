# Rows that are large for its limit take a puller past it

**Found by** an independent model-run test with random faults, and then by sampling the pullers of the history check.

**How it showed** With rows of 5 MiB and forty consumers, pullers of 128 MiB peaked at up to 189 MiB (seed 4056), and with values of 8 KB at 143. In `scenarios/cases/large-rows-in-little-memory.yaml` pullers of 256 MiB peaked at 366.
At 256 MiB and more, that is fixed for rows that TiKV allows by default, which are under 8 MiB.

**Causes,** from heap profiles:

1. Encoded messages held 143 MB, where their budget was 30. Closing a stalled connection gave its budget back. But gRPC never frees what such a connection had queued, and any context of one of its calls keeps that alive. We did not find out which contexts outlived their calls, since any may.
2. The shares left nothing for what does not shrink with the limit: about 30 MiB of the runtime's, and the one row of any size that each stage lets in. The code takes 37 to 46 MiB, where they allowed for 32.
3. Reads of history and of pages made garbage faster than a collector that was short of CPU removed it. Only feeds and sends waited for it.
4. A message of over 8 MiB was copied into a buffer that was too small, and then into another.

**Fix**

| Change | Peak of 256 MiB, in that scenario on four busy cores |
|---|---|
| A closed connection takes the memory out of its queued messages | 267 |
| The buffers' shares are of 128 MiB less | 252 |
| The runtime's limit allows for 48 MiB of code, large reads wait for a collection, and cause 4 | 211 to 224 |

Seed 4056 now peaks at 211 MiB of 256, with the same shares for the log, the feed and pages that it had at 128. On four busy cores it is still fresh only at the end, or not at all, as before.
With values of 8 or 60 KB and `GOMAXPROCS=4` the scenario peaks at 205. With its own 32, on four busy cores, values of 8 KB peaked at 245 and 246: the collector falls behind.
Making fewer messages until it had caught up was tried in two ways, and dropped, since they peaked at 254 and 255. So there is next to no margin for a puller that believes in eight times the cores that it has.

A smaller limit cannot be kept with such rows. In that seed the code, stacks, the runtime and half-empty spans took about 95 MiB before any row, and a row passes through six stages. A gateway of 128 MiB peaked at 146 with rows of 6 MB.
An earlier trial took 24 MiB more off every share and cut the budget for sends to 6 MiB, and that seed still peaked at 170. Giving the code's pages back saved 10 MiB, or nothing if the kernel had cached the file in large pages.

For a few commits such limits were refused. That was undone: 128 MiB serves ordinary rows, and the history check and six reproductions of other bugs run at it. They press less on a puller of 256 MiB.

At 128 MiB seed 4056 still peaks at 188. That run also broke `delivered`, for two consumers that keep restarting, on four cores of a machine with a load of over 100.
The code from before these fixes passed once there, and broke `delivered` once, for another subscription. Neither failure was traced.

**Cost** Buffers are 6% smaller at the default limit, and less than half as large at 256 MiB.

**Open** Limits under 256 MiB keep the shares that 128 MiB had, and large rows pass them. Some stages hold a row two or three times. At 256 MiB one of 43 MiB peaks at 187, and one of 85 MiB at 307. Only a store whose own limit has been raised takes such rows, and a snapshot refuses those of over 64 MiB.
The feed could refuse them too, but that would stop their shard for every subscription, where today it is served. That was not built.

**Tests** `memory.TestAClosedConnectionLetsGoOfTheMessagesThatGRPCStillHas` and `tikv.TestALargePageOrMessageOfHistoryWaitsForASweep`. The scenario judges the peak itself, and is too slow for every build. `TestARowOfOverAThirdOfTheMemoryLimitFits` is expected to fail.

Two other causes grew with the number of nodes: [the feed kept each node's last message](each-node-keeps-a-large-message.md), and [reads of history did not count theirs](history-reads-hold-uncounted-messages.md).

## Under random faults

Five heavy runs had once taken pullers of 128 MiB to 190. The history check's even seeds, which have values of up to 5 MiB, still pass that limit. These are the highest peaks of any puller, on four busy cores and builds near `c127d989`.

| Seed | 4 | 41072 | 41088 | 96136 | 10002 |
|---|---|---|---|---|---|
| MiB | 137 | 172 | 151 | 154 | 165 |

One puller was profiled at 141 MiB. The code had 44, stacks 10, the runtime 8 and half-empty spans 13, and 60 were live. Of those the log had 19, pooled buffers 15, and one relayed row 5.
Another held three copies of 5 MiB, one of them made by a filter of changes. So about 50 MiB may be live, and the shares alone promise 48.

The two steps that were [tried for large transactions](large-transactions-pass-small-memory.md) took transactions of three 5 MB rows from 125 to 119, and left seed 4 at 138. Each is one run.

Since [the code gives way](small-rows-pass-128-mib.md), seed 41072 peaks at 118 MiB. A row of a third of 128 MiB peaked at 127 to 132 in ten runs, so its test now has two fifths. The scenario, at 128 MiB and with four cores, still peaks at 166 and 155, and the second of those runs, which was being profiled, did not drain.
Its heap then held about ten rows of 6 MB: four in pages of history, two in the log, and one each in a lock, a relay, a snapshot's page and a refill's read. Each stage lets one in when its share is full.
Keeping so small a limit needs one count of such rows for all stages, with an order among them that cannot deadlock. That was not built.

## One count for all stages

The heap itself was tried as that count, in the scenario at 128 MiB with two cores for each puller, on busy cores. Each figure is one run's peak, in MiB. None of it was kept.

| Each with those above it | Rows of 60 KB | Of about 1 MiB | Of 6 MB |
|---|---|---|---|
| Today | 133, 134 | 143, 138 | 182, and it did not drain in 90 s |
| The log moves to its disk whatever the live heap has no room for | | 149 | |
| Pooled buffers have four sizes to a doubling, since a row of 1 MiB took 2 | 127 | 147 | |
| Either the shares of the log, the feed and pages are halved | | 140 | |
| Or the rooms for messages shrink with the heap, down to 4 MiB | The streams never started | The same | |

So **rows of 60 KB pass that limit too**, under such a load. The shares promise about 90 MiB, with the two rooms, where about 60 may be live. The peaks come within a second or two of a change of all leaders, which is sooner than the log gives way.
With the log down to 4 MiB, 47 were in pooled buffers: the cursors' reads of the disk, encoded messages, and one message for each stream from the store. Why the smaller rooms stopped the streams was not traced.

## Many consumers of a large row, on a puller that is short of CPU

This part is fixed. `TestMemoryLimitHoldsWhenLargeRowsGoToManyConsumers` failed in two of four runs of the whole suite, with 263 and 283 MiB of 256.

- Claims were granted by what was live at the last collection, so their garbage outran the collector. Having claims of 4 MiB or more wait for it helped, but three copies of the test on three cores, with `GOMAXPROCS=32`, still reached 247 MiB.
- We next blamed the runtime's own 46 MiB, which the guard did not count, and let claims in one at a time near the limit. That alone gave 264.
- Heap profiles then showed two more causes. Messages that had their claims were encoded whatever the heap held. And a stalled JSON reader's budget came back as its connection was closed, while its message was still being decoded and turned into text: about 30 MB, up to ten times a second.

Now a large message also waits for a collection before it is encoded, and a closed connection keeps its budget until its requests have ended. The same three copies peaked at 211 to 220 MiB, which is the runtime's own limit and the code, and took as long as before.

**Tests** `memory.TestALargeMessageIsEncodedOnlyAfterASweepThatItNeeds`, `TestLargeClaimsGoOneAtATimeInACrowdedHeap` and `TestAClosedConnectionKeepsItsBudgetWhileJSONIsMadeForIt`.

**Sinks too** Three parts that write rows of 1 MB as Parquet took a process of 128 MiB [to 145](sink-parts-pass-their-memory.md). Each stage of each part lets one such row in.
With rows of 6 MB they peak at 269 to 320, and `TestThreePartsOfLargeRowsFitInASmallSinkProcess` is expected to fail. Three PostgreSQL parts were once seen at 134, which was not looked into.
