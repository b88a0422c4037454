# `create --wait` returned while a restore was filling a table

**Found by** an independent model-run test of imports and restores.

**How it showed.** The command exited 0 with an empty replica. The rows came once the restore had ended.

**Cause.** It waited for the state `running`, which only says that no scan is under way.

**Fix.** A status has `awaits_import` until every part has acknowledged the import's end, and the command waits for that too. A stream that is still behind that end shows no watermark in the status.
Waiting for a watermark would not do: there is none while no stream is open.

**Test.** `TestACreateWaitsForTheRowsOfARunningImport` in `test/tables`.
