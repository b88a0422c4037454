# After a condition has moved, a seek can make a tool's leftover table wait

**Found by** the model, in 2 of 120,000 histories in which [conditions move](condition-moves-to-another-column.md): 100,155,079 and 100,158,007.

**How it shows.** One `--where` covers every table, and a wildcard sends `_cards_del`, which an online schema change has left. After a flashback and a seek, that table is no longer sent, and the replay lacks it. The status lists it as waiting, with a remedy, but not among what the replay lacks. Nothing withheld is sent.

**Cause.** A stream goes by the list as it was stored. The seek follows the DDLs again, and finds that `cards` now has the rows or the name of a table that waited. A tool's table waits with its original, for all of its time.

**Fix.** Such a rule [now withholds](../rules-apply-forwards.md), so no wildcard sends a tool's table. One that is already sent stays listed, with its own terms, and leaves only by a stop.

**Test.** `view.TestAConditionThatMovesLeaksNothing`, whose model fails if a table that was sent comes to wait, and `view.TestACommandAnswersForAllThatACopyWouldLose`.
