# Transactions that are large for its limit take a puller past it

**Found by** an independent model-run test of the fixes to the feed.

**How it showed.** One writer put and then deleted 120 rows of 100 KB every three seconds, for two subscriptions with previous values, while shards moved. A puller of 128 MiB peaked at 140 to 176 MiB, and `9d9df55` at 147. Two later runs peaked at 125 and 131.

**Cause.** That of [large rows](large-rows-pass-small-memory-limit.md). A heap profile at the peak had 86 MB live: 23 in the buffers of two nodes' changes on their way to the log, 29 in gRPC for three reads of history, and 13 in locks. Each stage lets in one message of up to 8 MiB, and holds it about twice.

**Open.** The feeds' own messages [take turns](each-node-takes-its-own-buffer.md). Left to try: read all history on connections that take those turns too, and hand a large commit to the log in pieces. Until then, keep the default limit.

**Test.** None of its own, since the peak falls on either side of the limit. `TestARowOfAThirdOfTheMemoryLimitFits` shows the same cause, and is expected to fail.
