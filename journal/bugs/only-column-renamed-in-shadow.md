# A column that was renamed in an unfollowed shadow table got out of a narrow table

**Found by** a model's review of [tables that are held back](../held-tables.md).

**How it showed.** A table of just `id` and the withheld `ssn` was replaced, in two statements, by one of `id` and `tax`. That was sent. So was such a column of a wider table, if the shadow table had numbered its columns anew.

**Cause.** A successor was told from a namesake by a sample of four columns, which could consist of the renamed ones. And a renamed column was known only by an id that was the same, or higher than all earlier ones.

**Fix.** The lineage has all of a table's column names. A namesake is one that lacks every column that was sent, besides the first. If there is none, the newcomer counts as a shadow table, unless it is the older or the former one has had several names since. If a withheld name is missing from a successor, each of its new names is withheld.

**Cost.** A namesake of a table that sent only its first column comes without its other columns. `describe` names them, and listing one sends it.

**Test.** `view.TestWhatEndsAHold` (`only column`, `numbered anew`).
