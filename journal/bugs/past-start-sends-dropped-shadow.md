# A start in the past sent a shadow table that had since been dropped

**Found by** an independent model-run test of the rules for tables.

**How it showed.** `_cards_new` was filled from `cards`, and dropped. A subscription to `shop.*` and `!shop.cards` then started, or was sought, at a time when it stood. All its 1,000 rows came. So did those of a copy that had since been masked.

**Cause.** Twins were checked only as they were when the rules were set. A table that was gone by then was held back only if the replay had its creation.

**Fix.** Such a table is also suspected if a replay begins with it. That spares one that is older than the excluded table, and one whose name a twin still has, or a shard would lose its history at each online schema change. And a start or a seek before the `create` compares the twins' rows as of that time too. There only a match refuses it, since a shard may well have been empty.

Refusing a dropped table in the place of holding it was not built: after a seek, the remedy would be to exclude a table that does not exist.

**Cost.** A replay lacks a dropped look-alike even if its rows were its own, unless a rule names it. So does a backlog from before a change of the rules.

**Test.** `view.TestATableThatIsGoneWhenTheRulesAreSetMayBeACopy`, and `tables.TestWhatIsWithheldStaysSo` (`dropped`, `masked`).
