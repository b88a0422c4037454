# A sink that had yet to open its receiver missed a clear that a seek had forgotten

**Found by** an independent model-run test of the fixes for [such a sink](unbound-heir-is-missed.md) and for [such a seek](seek-forgets-waiting-heir.md).

**How it showed.** A paused sink was moved to a receiver. Another there cleared the same keys, and was then sought. After the resume, the first one's rows stayed void.

**Cause.** The seek could not find the heir, and the heir looked only for sinks that had left.

**Fix.** A sink that first opens a place also takes a new epoch if one with a later epoch has its keys among those that it followed formerly. That list outlasts a seek.

**Test.** `catalog.TestASinkThatFirstOpensAPlaceOutbidsAClearThatASeekHasForgotten`.
