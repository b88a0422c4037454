# An heir that had come back to its receiver repeated too few changes

**Found by** an independent model-run test of [the limit on a hand-over's replay](handover-replays-before-start.md), which had brought it.

**How it showed.** A sink that takes only changes was removed, and set again at the same receiver. A paused sink there was deleted. The heir went back only to its return, and its earlier changes still lost to the leaver's rows.

**Cause.** Every move was taken for one to a destination that had had no earlier changes.

**Fix.** A move skips nothing, so it leaves the limit where it was. The price is that a new destination may get changes from before the move, if a sink that had been paused since then leaves it.

**Test.** `catalog.TestAnHeirThatHasComeBackToItsPlaceRepeatsWhatItDeliveredThereBefore`.
