# Keys that begin with `r` and are written without pause lag with the size of their shard

**Found by** [a review](../lag-past-5-s.md) of the cases in which the manual lets lag pass 5 s.

**How it showed.** By arithmetic only. A poll of such keys reads every stored version of them. A full shard of 256 MiB takes 12 s at the 21 MiB a second that the lab gives a scan. The small shards of `store/r-keys-without-pause.yaml` had a lag p99 of 1.3 s.

**Cause.** TiKV's feed cannot carry those keys, and each write to them ends a catch-up, which is the only read that we know to filter by time.

**Open.** [Three other ways round it](../r-keys.md#when-no-catch-up-can-finish) were wrong or slower. That does not prove that there is none. Left to try: read a large shard in several pieces at once, each in a slot of its own.

**Test.** No test asserts a speed, and no scenario has such a shard at full size.
