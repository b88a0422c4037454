# An open transaction on an `r` key still stops its shard's changes, once 40 MB have been written since

**Found by** an independent model-run test of the fixes to the feed and the access file.

**How it showed.** With 2 MB/s of other writes to the shard's `r` keys, they stopped after 19 s, until the transaction ended. Nothing was lost or out of order.

**Cause.** [Each poll](open-transaction-stops-polled-shard.md) reads everything since the lock began, and drops the unresolved rows if they do not all fit its memory.

**Open.** Nothing has been tried. A poll could remember its last goal and the keys that were locked then, and read from the checkpoint only for those keys.

**Test.** `feed.TestUnfedKeysGoOnArrivingHoweverMuchIsWrittenBesideALock`, which is expected to fail.
