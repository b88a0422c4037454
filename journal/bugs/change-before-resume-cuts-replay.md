# A change before the resume hid the replay of a move that was called off

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A sink that takes only changes was moved, and paused there in mid-replay. Keys were added in the first cluster, and it was resumed. A deleted row was back for good.

**Cause.** [The mend](aborted-move-cuts-replay.md) went back only for a replay under a later epoch than its own. The change had raised that, though nothing ran under it.

**Fix.** It also goes back for a replay that is later than the last epoch in which it ran.

**Test.** `catalog.TestAChangeBeforeTheResumeHidesNoReplayElsewhere`.
