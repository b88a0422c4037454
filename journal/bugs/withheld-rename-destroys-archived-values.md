# An archive took a rename to a withheld name for a DROP COLUMN

**Found by** an independent model-run test of the archives. `5f0f7990` has it too.

**How it showed.** A column was renamed to a name that `--columns` withholds, and the stream stopped. The operator withheld the new name too, as the stop suggests. A replica then dropped the column, with the values of the rows that only the archive had. The readers of files no longer gave it, and Kafka's DDL messages dropped it.

**Cause.** A sink sees the definitions after the rules, so it counted any column that a schema change takes away as dropped.

**Fix.** The source names the dropped columns, in `TableChange.dropped_columns`, by their ids and only if they were sent. An archive gives up no others. It sets the table aside, and the source sends the live rows again.
A first version named the withheld columns instead. An older puller leaves either field unset, which must mean "keep".

**Cost.** Until the last puller is upgraded, a `DROP COLUMN` may set an archive's table aside.

**Test.** The chapter "withholding" of `tables.TestEverySinkConforms`, and `view.TestAChangeNamesOnlyTheDroppedColumnsThatWereSent`.
