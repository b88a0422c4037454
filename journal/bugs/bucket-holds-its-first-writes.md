# A test's bucket held its first writes for longer than a sink's check

**Found by** CI, which refused a whole submission for it. The same commit had passed here.

**How it showed.** `TestEverySinkConforms/catalog/crowds` could not create its subscription: the check's write to the bucket got "no answer within 8s".

**The cause.** SeaweedFS answers within 3 s of its start. But a bucket's first write makes seven volumes, and for 15 s after its election the master makes only one and waits "for volume servers to join back". Writes wait for all seven.
Twelve writes at once, just after the start, took 13 to 20 s in each of five tries. The test passed only where Spark took long enough to start meanwhile, so a faster machine failed it.

**A wrong guess.** The upgrade's test had met this, and wrote one object before it began. We moved that write to the server's start, and measured again: it returns at once, from the first volume, and the next twelve still took 14 to 20 s.

**The fix.** `startSeaweed` has the master make the volumes of both buckets, and waits for its answer. The same twelve writes then took 8 to 20 ms, in each of three tries. The sink's 8 s are unchanged.

**The test** is the conformance suite itself.
