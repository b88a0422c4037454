# After a few rolling restarts, drains stopped copying the log

**Found by** an independent model-run test of the logs that follow slices, before any release had them.

**How it showed.** Two pullers were restarted in turn six times while a consumer was away. Most of its backlog then came from the store. No row was lost.

**Cause.** Each stretch became an annex of its own, so a slice gained two in each round. Past 64, the oldest were skipped in silence.

**Fix.** Stretches that lead up to each other are copied into one annex. The limit is 256, and reaching it is logged.

**Test.** `simulation.TestAReaderThatIsBehindAMoveReadsNoHistoryThatAPullerHas`, where the slice goes away and comes back.
