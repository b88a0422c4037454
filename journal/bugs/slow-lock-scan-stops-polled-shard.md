# An open transaction still stopped its polled shard, if its locks were slow to scan

**Found by** an independent model-run test of the core.

**How it showed.** With 60,000 locks on keys that begin with `r`, 20 ms from the store, the shard's other changes stopped until the transaction ended. So they did with one lock, 170 ms away.

**Cause.** One timer covered both of a poll's scans for locks. Failures lengthened it until the first just fitted. The second's timeout was then dropped as if a write were in flight, so the poll counted as a success, and the timer was short again.
[The earlier fix](many-locks-stop-polled-shard.md) was tried only beside the store.

**Fix.** The timer is for one page of locks, and running out of it always fails the poll.

**Test.** `feed.TestUnfedKeysGoOnArrivingBesideLocksThatAreSlowToScan`.
