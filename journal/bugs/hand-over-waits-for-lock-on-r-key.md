# A hand-over never completed while a transaction was open on an `r` key

**Found by** an independent model-run test of the feed.

**How it showed.** The slice's owner took its full 30 s to exit after SIGTERM.

**Cause.** The successor starts its keys at the lock's start. A poll that got no further than that resolved nothing, and a hand-over waits for every shard to be resolved at all.

**Fix.** A poll gives the true resolved timestamp, also when it is not above the start.

**Test.** `feed.TestUnfedKeysThatStartAtAnOpenTransactionAreResolvedUpToIt`.
