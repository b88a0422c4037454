# A TRUNCATE of a table that was left out emptied an archive

**Found by** an independent model-run test of the archives.

**How it showed.** An archive with `--skip delete` was paused. `--remove-table`, a `TRUNCATE` and `--add-table` then emptied it, in every kind of sink. With no pause it kept its rows, so the outcome hung on its lag.

**Cause.** A table that is added is sent from the position. So the stream brought a statement that ran while no rule had the table, and the archive obeyed it.

**Fix.** A change [notes an archive's former rules](../archive-notes.md). No `TRUNCATE`, `DROP` or `DELETE` counts unless the rules of its own time had the table.

**Cost.** An archive that lags keeps the rows which a table lost between its position and the `--add-table`.

**Test.** The chapter "swaps" of `tables.TestEverySinkConforms`, and `sink.TestNothingCountsThatRanWhileItsTableWasNotFollowed`.
