# After an upgrade, a replay narrowed a table that the copy had whole

**Found by** an independent model-run test of [the fixes for leaks](../lineage.md). Those fixes had caused it, and it was never released.

**How it showed.** An export of `f4bab5e9` was imported, and its replay passed the creation of a look-alike table. That was narrowed with no scan, so a deleted row stayed.

**Cause.** The former release had sent the table whole, and the new one took it for a copy.

**Fix.** Rules with no lineage begin theirs at the present, and only later tables are taken for copies. So a shadow table from before the upgrade still comes whole.

**Test.** `TestRulesWithNoLineageNarrowNoTableThatACopyMayHaveWhole`.
