# A seek past a rename let the column out

**Found by** a model-run reading of the manual, which admitted it.

**How it showed.** With `--columns '!ssn'`, renaming the column and seeking to now sent it.

**Cause.** Only a stream that met the rename could see both names.

**Fix.** A seek traces the DDLs that it skips into the [lineage](../lineage.md). If their history is gone, the stored ids tell.

**Cost.** A seek waits for TiDB's definitions to reach the present.

**Test.** `tables.TestWhatIsWithheldStaysSo` (`forward`), `view.TestRulesOutlastDDLsWhoseHistoryIsGone` and `tables.TestAMarkerInWithheldColumnsAndRowsNeverGetsOut`.
