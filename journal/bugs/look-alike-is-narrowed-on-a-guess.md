# A look-alike was narrowed on a guess

**Found by** an independent model-run test of [the fixes for leaks](../lineage.md), which saw the first three once each. Those fixes had caused them, and they were never released.

| How it showed | Cause | Fix |
|---|---|---|
| A new table that lacked the tested column stopped the stream | It inherited the condition | It is [held back](../held-tables.md), under no rules |
| A table that `--columns 'DB.T: *'` had freed lost its column at its next online schema change | The shadow table borrowed its aliases, but not what replaced them | It borrows both |
| A first `change --where` narrowed a twin, if the stream was behind its creation | The new rules were traced as if they had held all along | The former rules are traced up to the change |
| `RECOVER`, a reload or a rename back into the rules narrowed an old twin | It counted as new | Twins are remembered by name |

**Cost.** A look-alike is absent until it is named, where it used to come in part.

**Test.** `view.TestWhichTablesAreHeldBack`, `TestAFreedTableStaysSoThroughAnOnlineSchemaChange`, `TestNewRulesMeanTheTablesAsTheyAreHoweverFarTheStreamLags`, and `tables.TestWhatIsWithheldStaysSo` (`alike`).
