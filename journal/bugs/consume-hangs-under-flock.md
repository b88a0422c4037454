# `consume` hung in silence if anyone held a lock on its output file

**Found by** an independent model-run test of the fixes to the clients. It was never released.

**How it showed.** `flock out fairfeed consume s --ack --until now >>out` printed nothing, for ever.

**Cause.** The first fix for [torn lines](consume-glues-rows-after-full-disk.md) locked the file for each write, and so waited for its own parent.

**Fix.** It takes no lock, and needs none now that it [changes nobody else's bytes](consume-truncates-other-writers-rows.md).

**Test.** `printer.TestALockOnTheFileStopsNoWrite`.
