# A frozen owner took Iceberg's tables back when it woke

**Found by** an independent model-run test of the Iceberg sink.

**How it showed.** A process froze while it first published 200 tables. Once it woke, most lost a row that the watermark had vouched for. By reading, a late drop took a successor's table too.

**Cause.** Only the state was fenced. An owner replaced whatever the catalog showed if it had never published that table.

**Fix.** Each commit and drop loads the table, finds the owner's state still the last, and then acts on what it loaded. In a folder a new table's metadata is numbered from the state's number, and a commit must follow the very file that it loaded, so a late call misses a later table of the same name.

**Cost.** One listing of the states for each commit. The REST protocol has no conditional drop, so a process that freezes between that listing and its `DELETE` can still drop a table that was created again. The successor fills it within six flushes.

**Test.** `iceberg.TestAnOwnerThatWakesUpAfterItsStateTakesNoTableBack` and `TestALateCommitBringsNoDroppedTableBack`.
