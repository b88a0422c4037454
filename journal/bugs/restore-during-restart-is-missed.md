# A restore that began while the pullers restarted was never scanned

**Found by** an independent model-run test of imports, flashbacks and moves.

**How it showed.** BR filled an empty table during a restart. The replica had no rows, under fresh watermarks. Lightning did the same to a table that a `DELETE` had just emptied.

**Cause.** The survey of tables with rows ran after the task had begun, as of an earlier timestamp. Restored rows have the backup's timestamps, so they counted as old. Any slow survey had the fault, and so had a second run that went on with a half-filled table.

**Fix.** Only a row that was read before the task's key appeared, and that stayed until then, spares its table. Nor is a table spared that the same tool may have filled within a day. [The design](../proving-imports.md) has the options.
A filled partition now has its table's global indexes scanned too, which a reading of the same code had shown to be left out.

**Cost.** A task that begins while no puller runs has every table with rows scanned. Each puller reads one key of each table in the background.

**Test.** `imports.TestRestoredRowsAreNotTakenForOldOnes`, `TestAnImportThatBeginsUnwatchedMayHaveFilledAnyTable`, `TestARowThatWasDeletedAndImportedProvesNothing` and `TestAToolMayResumeTheTablesOfItsLastDay`; `schema.TestAFilledPartitionHasTheGlobalIndexScanned`; `TestARestoreIsFollowedThoughEveryPullerRestartsUnderItsStreams` in `test/tables`.
