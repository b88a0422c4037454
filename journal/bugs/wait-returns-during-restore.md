# `create --wait` returned while a restore was filling a table

**Found by** an independent model-run test of imports and restores.

**How it showed.** The command exited 0 with an empty replica. The rows came once the restore had ended.

**Cause.** It waited for the state `running`, which only says that no scan is under way.

**Fix.** A status has `awaits_import` until every part has acknowledged the import's end, and the command waits for that too. A stream that is still behind that end shows no watermark in the status.
Waiting for a watermark would not do: there is none while no stream is open.

**Test.** `TestACreateWaitsForTheRowsOfARunningImport` in `test/tables`.

## After a restart

**Found by** another such test, and listed as a lead before. If the puller that the command asked was restarted during the import, it exited 0 with no rows, five times of five.

**Cause.** A puller that had yet to read the definitions, or had read them only from after the position, answered that there was no import.

**Fix.** `describe` waits up to a second for the definitions as of the acknowledged position, and has them read if need be. Until then a running subscription has `awaits_import` and no watermark, and its status says why.
`list` and the metrics do not wait, since each would have every puller read back to the oldest position. For a moment after a start they can still miss an import.

**Test.** `TestAPullerThatHasJustStartedDoesNotDenyAnImport`.

## Within seconds of the import's start

**Found by** an independent model-run test of that fix. `create --wait` began just after an import, the pullers were restarted, and it exited 0 with no rows.

**Cause.** Definitions that ended up to 3 s before the position passed for those of the position. They could end before both the import and the `create`.

**Fix.** That allowance no longer reaches below the subscription's start, or its last change. So for a moment after either, `describe` may wait for the definitions.

**Test.** `tables.TestDefinitionsFromJustBeforeACreateDoNotDenyAnImport` in `internal/deliver`.
