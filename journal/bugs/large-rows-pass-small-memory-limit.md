# Rows that are large for its limit take a puller past it

**Found by** an independent model-run test with random faults, and then by sampling the pullers of the history check.

**How it showed** With rows of 5 MiB and forty consumers, pullers of 128 MiB peaked at up to 171 MiB (seeds 2036, 4056 and 5026); 16 of their 21 processes stayed within it. One row of 43 MiB takes such a puller to 177 MiB or more.

**Cause** Every stage lets in one row whatever its size, or nothing could ever pass: the store's stream, the open transaction, the log, a page, a claim and a send. Some hold it two or three times. At the peaks about 90 MiB were live, of which no stage had over 25. The code takes another 40, the runtime about 20, and the collector 16.

**Open** Claims bound the copies that grow with the consumers, and these are what is left. A trial took 24 MiB more off every share, cut the budget for sends from 16 MiB to 6, and halved the collector's slack. Seed 5026 then peaked at 129 MiB, but took 67 s to be fresh where it had taken 13, on a busier machine; seed 4056 still peaked at 170 MiB, and was not fresh after 107 s. So it was dropped.
A cure needs one turn for a large row that all the stages share, without letting a consumer hold up the feed.
No such turn would fit the row of 43 MiB. gRPC holds a message twice while it receives it, and 86 MiB with the code and the runtime are over 128 already. Refusing it would stop its shard for every subscription. TiKV's default limit for a row is 8 MiB.

Two other causes grew with the number of nodes, and are fixed: [the feed kept each node's last message](each-node-keeps-a-large-message.md), and [reads of history did not count theirs](history-reads-hold-uncounted-messages.md).
They do not mend seed 4056, which has three nodes. With `--extras all` on four cores its processes peaked at up to 208 to 257 MiB in four runs, hosts of sinks included.
Pullers' heap profiles then had 30 to 70 MB of encoded messages, whose budget is 16 MiB. That is not traced: they may be garbage that a slow collection counts as live, or queued on closed connections.

The code takes 37 to 46 MiB, where the shares allow for 32. That alone passes no limit, since the heap gets only 13/16 of the rest. Giving its pages back after the start saved 10 MiB, or nothing if the kernel had cached the file in large pages. A container can reclaim them anyway, so that was dropped.
Refusing limits under 256 MiB would stop the pullers of 128 that the last release's changelog advises, and that hold with ordinary rows.

## Many consumers of a large row, on a puller that is short of CPU

This part is fixed. `TestMemoryLimitHoldsWhenLargeRowsGoToManyConsumers` failed in two of four runs of the whole suite, with 263 and 283 MiB of 256.

- Claims were granted by what was live at the last collection, so their garbage outran the collector. Having claims of 4 MiB or more wait for it helped, but three copies of the test on three cores, with `GOMAXPROCS=32`, still reached 247 MiB.
- We next blamed the runtime's own 46 MiB, which the guard did not count, and let claims in one at a time near the limit. That alone gave 264.
- Heap profiles then showed two more causes. Messages that had their claims were encoded whatever the heap held. And a stalled JSON reader's budget came back as its connection was closed, while its message was still being decoded and turned into text: about 30 MB, up to ten times a second.

Now a large message also waits for a collection before it is encoded, and a closed connection keeps its budget until its requests have ended. The same three copies peaked at 211 to 220 MiB, which is the runtime's own limit and the code, and took as long as before.

**Tests** `memory.TestALargeMessageIsEncodedOnlyAfterASweepThatItNeeds`, `TestLargeClaimsGoOneAtATimeInACrowdedHeap` and `TestAClosedConnectionKeepsItsBudgetWhileJSONIsMadeForIt`. For what is left, `TestARowOfAThirdOfTheMemoryLimitFits` is expected to fail.
