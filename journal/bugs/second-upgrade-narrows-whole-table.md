# A second upgrade narrowed a table that had come whole

**Found by** an independent model-run test of the upgrade from `f4bab5e9`.

**How it showed.** After an upgrade and a return to `f4bab5e9`, a look-alike came whole. After the next upgrade its deletes were filtered out, and the rows stayed.

**Cause.** The lineage from the first upgrade took it for a new copy, and gave it a condition with no clear.

**Fix.** No table gets a condition on a guess. This one is [held back](../held-tables.md): it leaves the list of tables, `describe` names it, and `--add-table` brings it whole. Trusting every table at the acknowledged position was rejected, since a change of rules can overwrite what a stream has just learned.

**Cost.** A replica drops the table until then.

**Test.** `view.TestRulesOutlastDDLsWhoseHistoryIsGone`.
