# Once its processors were full, a cluster with many consumers never recovered

**Found by** an independent model-run test of the promises of time.

**How it showed.** During a scan the writes doubled, and machines failed. Rows almost stopped, and lag passed 190 s. In [a third of that size](../scenarios/scan-then-overload.yaml), no large subscription got a watermark in the last 135 s.

**Cause.** Lateness made more work. Hundreds of stalled legs probed both of their pullers up to five times a second, on top of their small messages. A connection's writer then waited 0.3 s for each turn, and recoveries fell to 200 a second.
A heartbeat has only 0.25 s of slack, so readers took a busy puller for a dead one. They left for its heir, which was as busy and had to register their slices.

**Fix.** A [crowded](../crowding.md) puller has its streams send small messages and probes less often, and its readers wait longer before they leave for a puller that is not ready. The usual rate of probes also follows the number of cores.

**Cost.** On a crowded puller a light stream lags up to half a second more, and a frozen puller with no ready heir is left up to 1.5 s later.

**Tests.** `TestStreamsSpeakLessOnlyWhileBulkWorkHasNoMoreToGive` in `internal/schedule/headroom`, `TestLegsOfFewChangesShareALimitThatSparesTheOthers` and `TestACrowdedPullerAsksItsLegsToProbeLess` in `internal/deliver/leg`, and `TestAPieceIsPatientWithACrowdedPullerUnlessAnotherIsReady` in `internal/merge`.
