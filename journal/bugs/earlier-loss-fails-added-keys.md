# A loss from before its keys were added failed a healthy subscription

**Found by** an independent model-run test of the operator's tools, and one of the core.

**How it showed.** A shard that nobody followed was lost, and later its keys were added to a subscription. All of that failed. If the loss had been judged before, a later export failed at its import. No release had this.

**Cause.** A subscription has one id for all its keys, from when its copy began.

**Fix.** A change first has the losses of what it adds judged, against the keys that it has so far. An export lists the judged losses that have spared it.

**Cost.** A table that a rename brings into the rules can still fail its subscription for an earlier loss.

**Test.** `catalog.TestALossBeforeItsKeysWereAddedFailsNothingThenOrAtAnImport` and `TestALossBeforeItsTableWasAddedFailsNothing`.
