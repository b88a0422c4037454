# A stream tried a dead puller for ever after a change in place

**Found by** an independent model-run test of the cluster, and two runs of random faults.

**How it showed.** A subscription within one slice was changed just after that slice's owner hung. Its streams sent heartbeats and nothing else until they were restarted. A delete or a seek at that moment never reached a peek either.

**Cause.** A probe is admitted as a leg is, so every living puller answered it with "the keys have changed". The choice of puller took any error for silence, and stayed. Only a leg could bring the news, and none was opened elsewhere.

**Fix.** If a piece's puller is gone and no other would serve it, the piece goes to one whose refusal is final. That leg then brings the reason.

Ending the stream at the probe's error was rejected: one heir's refusal, as of a token that it has yet to load, would end a stream whose own leg works.

**Test.** `merge.TestARefusalReachesAStreamWhoseOwnerIsLost` and `TestAnHeirsRefusalLeavesAWorkingLegAlone`.
