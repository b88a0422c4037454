# A heartbeat that etcd refused left no trace

**Found by** a model's review of the design.

**How it showed.** Not at all. Without its heartbeats, a restore of the catalog's etcd is harder to notice.

**Cause.** The write's error was dropped, so that the puller could still renew its listing.

**Fix.** It still does, and logs the error.

**Cost.** None.

**Test.** `catalog.TestAHeartbeatThatEtcdRefusesIsLogged`.

The same review's other suspicions of swallowed errors and unbounded waits were read against the code again. Most had been fixed. These are ruled out:

| Suspicion | Why not |
|---|---|
| Eight decodings of positions drop their error | Each takes a damaged position for none, or has one that the process was just given. A sink then goes on only if nothing is due |
| A comparison hides its last runner's silence, or waits behind two hung ones | The first ends with `ABORTED` after 10 s, and names the process. The second says that it waits, and one whose caller has gone no longer counts |
| A stuck MySQL connection counts as busy while the server refuses new ones | The sink is `retrying` with that refusal meanwhile, and could not connect again either |
| A seek retries by recursion | Only after somebody else's write to that subscription, and within its caller's deadline |
| A huge message that moves slowly holds the budget for sends | That budget is a rate, which is paid before the send. Of the memory, a third is kept for quick readers: "rows that fill the room" in `memory.TestSlowReadersHoldUpNoQuickOne` |
