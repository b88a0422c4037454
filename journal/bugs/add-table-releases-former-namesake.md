# `--add-table` also sent a held table that had once had that name

**Found by** an independent model-run test of [tables that are held back](../held-tables.md).

**How it showed.** A raw copy of an excluded table was renamed, and a masked one took its name. Adding the masked one sent both.

**Cause.** Every past name of a held table was tried against the present rules.

**Fix.** Whether a table was held back is [recorded as it gives up a name](../held-tables.md#the-past-is-recorded). A rule does not speak for one that had given up the name by then, even to a consumer that lags.

**Cost.** A held table that is already dropped cannot be added for a replay.

**Test.** `view.TestAChangeOfRulesEndsNoHoldInRetrospect` (`namesake`, `dropped`).
