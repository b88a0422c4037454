# A held table came without its rows once it was added

**Found by** an independent model-run test of [tables that are held back](../held-tables.md).

**How it showed.** A held table had an online schema change. `change --add-table` then named it and a table of another database. Every copy got only its later rows.

**Cause.** The change traced the old swap under the new rules, by which it replaced a table that was sent. That ended the hold as of then, for the former rules too, so no rows were owed.

**Fix.** Whether a table was held back is [recorded as it gives up a name](../held-tables.md#the-past-is-recorded). A swap goes by that record.

**Cost.** The lineage has up to 32 renames for each such table.

**Test.** `view.TestAChangeOfRulesEndsNoHoldInRetrospect` (`swapped`).
