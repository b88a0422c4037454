# Transactions that are large for its limit take a puller past it

**Found by** an independent model-run test of the fixes to the feed.

**How it showed.** One writer put and then deleted 120 rows of 100 KB every three seconds, for two subscriptions with previous values, while shards moved. A puller of 128 MiB peaked at 140 to 176 MiB, and `9d9df55` at 147. Two later runs peaked at 125 and 131.

**Cause.** That of [large rows](large-rows-pass-small-memory-limit.md). A heap profile at the peak had 86 MB live: 23 in the buffers of two nodes' changes on their way to the log, 29 in gRPC for three reads of history, and 13 in locks. Each stage lets in one message of up to 8 MiB, and holds it about twice.

**First tries.** The feeds' own messages [take turns](each-node-takes-its-own-buffer.md). Two more steps were built, and dropped, since the peak still passed the limit.

1. A node encoded a large commit into buffers of 512 KiB, where one buffer doubles. It also waited once an eighth of the feed's memory was on its way to the log, where 16 MiB may be.
2. A read of history whose messages the gate cannot count got a connection of its own, on which they take turns and are held once. A small puller had no reads that take any message.

The writer made 14 such transactions over 20 shards of three nodes, whose leaders all moved every 2.3 s. Four cores were shared with other work, and each figure is one run.

| Build | Peak, in MiB | Most that was live, by samples |
|---|---|---|
| As it is | 118, 122, 128, 133, 141, 145, 148 | 47 to 88 |
| Step 1 | 120, 126. With 200 rows and six nodes, 121 and 129 | 53 to 66 |
| Both, sharing the feeds' turns | 117, 119, 121, 121, 121, 125 | 43 to 65 |
| Both, with separate turns, on far busier cores | 120, 129, 129, 140 | 58 to 87 |

The third stayed within the limit, but it makes live changes wait for history, and it was not measured on cores as busy as the last.
At its peak, 26 MB were two blocks of the log, 16 a held catch-up, and 12 the same rows on their way to the log. The code takes 43 MiB, so about 50 may be live.

**Fix.** The code now [gives way](small-rows-pass-128-mib.md), which leaves the heap about 25 MiB more. Neither step was needed.
`scenarios/cases/large-transactions-on-a-small-puller.yaml` was played with two more subscriptions that take previous values, three or four at a time on five cores:

| Rows in a transaction; nodes | Peak before, in MiB | After |
|---|---|---|
| 120; 6 | **129** | 114 |
| 120; 3 | **131, 131** | 116, 114 |
| 200; 6 | 126 | 119 |
| 240; 6 | Not run | 115 |
| 480; 3 | **148** | 123 |

The 176 MiB that was first seen did not come back on either build. Rows of several MiB are [another matter](large-rows-pass-small-memory-limit.md).

**Test.** `resident.TestCodeIsUnmappedOnlyNearTheLimit`. The peak itself depends on when the heap is collected, so only the scenario judges it.
