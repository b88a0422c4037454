# A reset connection freed a live consumer's lease

**Found by** an independent model-run test of streams and holds.

**How it showed.** A proxy reset a Go consumer's connections to the puller, and went silent towards the consumer. The successor began after 0.25 s, the old one was handed rows for 3 s, and 130 of 500 keys ended with the older value.

**Cause.** The puller took the end of the call for a crash, and released leases that it had just promised for 5 s.

**Fix.** A lease ends early only if its holder releases it or closes its side of the call. The client now waits up to half a second for a puller to hear of a release, since its program may exit next.

The cost is that a Go consumer's crash delays its successor by [up to 5 s](crashing-consumer-never-gets-a-turn.md), where it took a quarter of a second. A plain consumer holds no lease of its own and has no way to say that it is done but to hang up, so that still counts.

**Test.** `lease.TestABrokenCallKeepsItsLeasesUntilTheyLapse` and `TestACrashedPredecessorIsNotTakenForConnected`. Two tests that ended a lease with a crash now close the call.
