# A table that was added again lacked its converted columns

**Found by** an independent model-run test of [the fixes for leaks](../lineage.md). Those fixes had caused it, and it was never released.

**How it showed.** While the table was not followed, its withheld column was dropped and another converted. The converted one then never came.

**Cause.** With no trail of those DDLs, any new column may be the withheld one, converted and renamed.

**Fix.** A change traces such a table from when it was last followed.

**Not covered.** If the store has collected that history, the columns are still withheld. `describe` names them, and listing them in `--columns` brings them.

**Test.** `TestWhatIsWithheldStaysSo/readded`.
