# A move or a drain threw the slice's log away

**Found by** an independent model-run test of the system at its limits.

**How it showed.** A newcomer of tables never went live among failing pullers, after 434,000 reads of the store's history. Hand-overs waited up to three minutes for late readers.

**Cause.** Only the puller that had written a log could read it. A full disk also dropped an owner's copy of a snapshot's backlog as readily as an heir's.

**Fix.** [The log goes with the slice](../logs-follow-slices.md), which has the costs too.

**Tests.** `simulation.TestAReaderThatIsBehindAMoveReadsNoHistoryThatAPullerHas`, `test.TestADrainLeavesItsLogToAReaderThatIsAway`, `changelog.TestAFullDiskDropsWhatIsReservedLast`, and `scenarios/late-readers-in-moves.yaml`.
