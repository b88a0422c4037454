# A large delete that landed during a poll still broke the memory limit

**Found by** an independent model-run test of the core.

**How it showed.** Six deletes of 150 MB in a row took a puller to 373 MiB of 128.

**Cause.** [The first fix](large-delete-breaks-memory-limit.md) abridged only the feeds' own connections, and had the shard polled. But a read of history is a registration too, and gets live events. It used the shared gRPC connection, which takes a message whole.

**Fix.** That connection refuses a feed's message of over 8 MiB by its header. The read then goes on from its last key, on a connection of its own that abridges. It costs one more registration for each such read.

**Test.** `tikv.TestALargeDeleteInTheMiddleOfAHistoryReadIsNotHeld`.
