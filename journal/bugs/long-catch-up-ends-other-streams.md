# A hot shard's catch-up stalled its puller, and ended other streams

**Found by** a trace of `hot-range` with 130,000 hot changes a second.

**How it showed.** The run never started, and lagged 98 s. Every 11 s the puller stood still for 2 s and then ended five streams for their backlog.

**Cause.** A catch-up was encoded into one buffer and logged as one block, however large. The ended streams then owed long catch-ups of their own.

**Fix.** A catch-up is logged in blocks of at most 16 MiB.

**Tests.** `TestALongCatchUpIsLoggedInBlocksOfBoundedSize`. [The runs](../what-tips-a-run.md).
