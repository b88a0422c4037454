# An archive takes a rename to a withheld name for a DROP COLUMN

**Found by** an independent model-run test of the archives. `5f0f7990` has it too.

**How it shows.** A column is renamed to a name that `--columns` withholds, and the stream stops. The operator withholds the new name too, as the stop suggests. A replica then drops the column, with the values of the rows that only the archive has.

**Cause.** A sink sees the definitions after the rules, so `noteRemovals` counts any column that a schema change takes away as dropped. The source names the statement for rows, in `removal`, but not for columns.

**What would fix it.** `TableChange` could name the columns that the source has dropped, and every archive would go by that. It needs a new field in the API, and has not been tried.

**Test.** `test/tables.TestAnArchiveHasJustTheRowsThatItMustKeep`, which is expected to fail.
