# The upgrade's `--new-tables '*.*'` outlived a later rule that withholds

**Found by** an independent model-run test of [the new rules](../rules-apply-forwards.md).

**How it showed.** A subscription with `!shop.tmp*` was upgraded, and then given `!shop.cards`. A copy of that table was sent, where the last release kept it waiting. This was never released.

**Cause.** The upgrade stored `*.*` as if an operator had given it.

**Fix.** The list says that the upgrade did. The first rule that would have withheld in the last release takes it out again, unless that command has it.

**Test.** `tables.TestRulesOfTheLastReleaseGetAList`.
