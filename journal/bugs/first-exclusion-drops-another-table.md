# A first exclusion, or the upgrade, dropped a table named like a tool's

**Found by** an independent model-run test of withholding, and one of upgrades.

**How it showed.** A replica had the user's own `_orders_old`. After `!shop.cards`, or the upgrade from `ef3b092d`, it was dropped with no lack.

**Cause.** No name like a tool's was ever listed, so that the tool's next table would not come under it.

**Fix.** A table that is being sent stays listed, for as long as it keeps its id or its columns. A command must name one whose original it narrows.

**Test.** `view.TestACommandAnswersForAllThatACopyWouldLose` and `view.TestAMigratedLineageSendsWhatItsReleaseDid`.
