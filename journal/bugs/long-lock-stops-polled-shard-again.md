# An open transaction on an `r` key still stops its shard's changes, once 40 MB have been written since

**Found by** an independent model-run test of the fixes to the feed and the access file.

**How it showed.** With 2 MB/s of other writes to the shard's `r` keys, they stopped after 19 s, until the transaction ended. Nothing was lost or out of order.

**Cause.** [Each poll](open-transaction-stops-polled-shard.md) reads everything since the lock began, and drops the unresolved rows if they do not all fit its memory.

**Fix.** A poll hands the next one how far it read, and how many locks each transaction had there. Only those can still commit below that point. So the next reads from that point, or from the start of the oldest transaction that now has fewer, and keeps older rows only of those.
If even that does not fit, as on a puller that starts in the middle of the transaction, it halves the stretch of time until it does, and leaves the rest to later polls.

`simulation.TestFeedLogAndLegs` at once reported lost changes. Its model of the store answered every scan for locks with none, while its `Resolve` stopped at them. A real `Resolve` is such a scan, so the model was taught to list its locks.

**Test.** `feed.TestUnfedKeysGoOnArrivingHoweverMuchIsWrittenBesideALock`, and that simulation.
