# A file or PostgreSQL sink rolled back again and again at a rescan inside a large debt

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A sink owed more than `--disk-limit`, and a rescan lay inside that debt. It failed with "the stream went back over changes that were handed over early", usually once or twice, and once for over two minutes. Nothing was lost.

**Cause.** A full disk hands over all that waits, and the batch then ends at the newest of those changes. One shard's may lie far beyond the rescan. But the stream opens again at the rescan, and so voids the batch. Every try could go the same way.

**Fix.** The Go client knows where its plan ends, and a split batch now ends there at the latest. What lies above is shed, as under a steady lag, and a new stream brings it again.
Dropping those changes in the merge was rejected: an open transaction that holds the watermark below the rescan would then hold all later changes from every consumer.

**Not covered.** With `Options.Gateway` the client sees no later plans, and `Split` can still fail there, as its comment allows. Sinks never use that.

**Test.** `client.TestASplitBatchEndsAtARescan`. The reproduction had a rollback before the fix, and none in three runs after it. The long stall was never repeated.
