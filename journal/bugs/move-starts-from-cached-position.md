# A move began at a position from the puller's cache

**Found by** reading the code.

**How it showed.** The new destination began earlier than was acknowledged. If a seek came in between, the move began where the old generation had, and so undid the seek.

**Cause.** `MoveSink` read the position once, from the cache, and repeated its write with it.

**Fix.** A seek reads the positions from etcd, and its write is conditional on them. A move that meets another operation is refused with `ABORTED`.

**Test.** `catalog.TestAMoveBeginsAtWhatEtcdHasAndNotAtTheCache`.
