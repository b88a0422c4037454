# A return went unnoticed if the consumer came back before the resume

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A subscription was moved to a second cluster and back, as the manual says. Its consumer was pointed at the first while that was still paused. The resume mended nothing, so the epoch fell, and a copy that compares versions froze.

**Cause.** A position that had advanced here since the consumers elsewhere came was taken to show two sets of consumers. But the time of an advance is also renewed when a consumer only connects, for the sake of the GC hold.

**Fix.** The position itself must be later than their coming. A paused stream sends no checkpoint, so no consumer can acknowledge that while it waits.
Mending at every resume would also do, but two clusters that have a name in common would then refill by turns.
The cost: in such clusters, a consumer that lags behind the other's coming is refilled once, if a puller starts or it is resumed just then.

The same test showed the other side of it. A consumer that waited in the second cluster, while that was paused, dated the copy's use there too early, and the first one's later positions hid the return. A resume now dates it anew.
So a subscription that is resumed in the first cluster after its import into the second is also mended at its resume there.

**Test.** `catalog.TestAReturnIsMendedWhateverTheFirstClusterHasDoneMeanwhile` and `TestAConsumerThatWaitedInTheSecondClusterHidesNoReturn`.
