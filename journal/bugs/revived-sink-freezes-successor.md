# A sink that left a receiver froze the keys that it had shared with another

**Found by** an independent model-run test of [the rule for heirs](clear-voids-heirs-rows.md).

**How it showed.** An import brought back a deleted sink whose keys a successor delivered to the same webhook. It was deleted again. By the readers' rule, every later change of the successor lost to its rows.

**Cause.** The rule knew only of clears. Rows of a later epoch do the same harm once their sink stops keeping them current.

**Fix.** Before a sink is deleted, removed or moved, each other sink at its place scans the keys that it has outbid or cleared. One with no snapshot is sought back to the leaver's position instead, unless the leaver owes rows of those keys or that history is gone.
It is done first because no record is left afterwards. An outage, or [a refusal](refused-handover-freezes-copy.md), fails the request.

A receiver that keeps a copy for each subscription gets that scan needlessly. While both sinks are there, a shared copy is as current as the one with the later epoch.

**Test.** `catalog.TestASinkThatLeavesAPlaceHandsItsKeysToThoseWithEarlierEpochs` and `TestASinkThatLeavesBeforeItsRowsHaveComeHasItsHeirScanThem`.
