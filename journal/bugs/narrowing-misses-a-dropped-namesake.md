# A narrowing missed a dropped table of the same name, and a column that a flashback brought back

**Found by** an independent model-run reading of [the new rules](../rules-apply-forwards.md), and the second by the model.

**How it showed.** While a consumer lagged, a table was dropped and created again, and its `ssn` became `tax`. `!tax` printed that `ssn` was left out, yet the consumer got the dropped table's. A column that was dropped, flashed back and renamed went the same way.

**Cause.** A new rule went back along each version's next one, and a drop ended that.

**Fix.** It also goes back to the table that last had the name, and from a flashback to every earlier version with the same column.

**Test.** `view.TestANarrowingHoldsForADroppedTableOfThatName`, and `TestHistoriesThatOnceLeaked`.
