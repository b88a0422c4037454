# A table that `--table '!…'` left out was sent once it had another name

**Found by** a model's review of [rules that follow renames](../lineage.md), while they were written.

**How it showed.** With `--table 'shop.*' --table '!shop.cards'`, a rename of `cards` brought all its rows. So did its shadow table in an online schema change.

**Cause.** `--columns` and `--where` followed a table by its id, and `--table` went by present names.

**Fix.** Streams trace the tables that are excluded by name too, and [hold back](../held-tables.md) their later names and their look-alikes. A pattern such as `!shop._*` still goes by present names, since that is how a table is built unseen and then published.

**Cost.** Such a subscription's parts are merged by a puller, even for the Go client. A new table of the same shape in that database waits for `--add-table`.

**Test.** `tables.TestWhatIsWithheldStaysSo` (`excluded`), `TestAMarkerInWithheldColumnsAndRowsNeverGetsOut`, `view.TestWhichTablesAreHeldBack`.
