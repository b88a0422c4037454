# A condition for all tables, or `--new-tables`, got a copy past `create`

**Found by** an independent model-run test of withholding.

**How it showed.** With either, a wildcard sent an exact copy of a narrowed or excluded table.

**Cause.** Any condition on the copy was enough, and permitted tables were not looked at.

**Fix.** The copy must have all of its original's conditions. A rule for new tables names it only if that does not match the original too.

**Test.** `view.TestACommandAnswersForAllThatACopyWouldLose`.
