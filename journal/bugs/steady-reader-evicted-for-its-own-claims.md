# A plain consumer that took a second over each large row never caught up

**Found by** an independent model-run test of the port's memory, with slow plain consumers.

**How it showed.** A consumer that was alone at a puller of 256 MiB owed 24 rows of 5 MB, and took 1.2 s over each. It was disconnected after every row, and got the same one again. So were thirty such at the default limit.

**Cause.** Memory counted as short whenever a claim waited, even one of the same stream's. A connection then had at most a second, and was closed before its next checkpoint.

**Fix.** A stream sends one message at a time, so only one that has no claim at all makes memory short. The lone consumer now finishes with no reconnection.
That is not enough for several, which really are short of it. A consumer that comes back after being closed is slow, and not stalled, so it gets twice as long for a large message each time, up to 16 s. Six finished after one reconnection each.

**Cost.** Other streams' large rows waited that long for such a consumer, [which was a bug](earned-patience-starves-others.md). Peeks cannot be told apart, and earn nothing. They, and a consumer that needs over 16 s for a row, are still closed for as long as others wait for the memory.

**Tests.** `memory.TestACallWaitsForItsOwnClaimsOnlyWhileItWaitsForItsConsumer` and `TestReadersThatPauseOverLargeRowsAndComeBackGetPastThem`.
