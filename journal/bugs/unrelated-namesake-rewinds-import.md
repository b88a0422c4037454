# A deleted namesake with other keys sent an import back

**Found by** an independent model-run test of [the fix for a namesake's replay](namesakes-replay-is-cut.md), which brought it.

**How it showed.** A consumer that takes only changes was imported where a later namesake with none of its keys had been deleted. It went back to that one's position, even to before its own start, or got a snapshot if that history was gone.

**Cause.** The same name and place were taken for the same copy, and all consumers have the same place.

**Fix.** The namesake must also have had some of its keys. Keys that were too many for the tombstone count as any, since a needless replay loses nothing.

**Test.** `catalog.TestAnImportGoesBackOnlyForANamesakeThatHadItsKeys`.
