# Every node's stream kept a large message, which no budget counted

**Found by** a model-run trial of `--memory-limit` on a store of many nodes.

**How it showed.** A subscription began 20 s back, on 48 nodes whose 96 shards had each taken five rows of 1 MB. Pullers of 256 and 128 MiB peaked at 336 and 218 MiB.

**Cause.** [Large messages take turns](each-node-takes-its-own-buffer.md), but outlived them. Decoded rows point into their message, and were cleared only when the next had arrived.
Events were never cleared, and could point to an array of rows that had been outgrown. So a message stayed until one with as many events came.

**Fix.** A stream clears both before it waits for its next message. The same runs peaked at 218 and 115 MiB.

We first blamed the reads of history, and bounding those changed nothing. A heap profile then showed 115 MB in the feed's streams.

**Test.** `tikv.TestAStreamLetsGoOfItsLastMessageBeforeItWaitsForTheNext`.
