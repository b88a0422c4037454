# A slow consumer held up the relief of a slow puller

**Found by** an independent model-run test of the system at its limits.

**How it showed.** One consumer was 50 s behind when a puller lost most of its CPU. The hand-overs waited for that consumer, and six healthy subscriptions were 25 to 29 s behind.

**Cause.** A hand-over waited up to three minutes for late legs to reach the successor's log, whoever else was waiting. With that mended, one run on crowded cores still lagged 28 s. By reading, a leg that is over 10 s behind stayed with its starved former owner until it reached the new owner's log, and lost ground all the way.

**Fix.** At first a hand-over waited for late legs only while every puller had room, and the rest read the store. Now [the log goes with the slice](../logs-follow-slices.md), and none waits.

**Tests.** `simulation.TestAReaderThatIsBehindAMoveReadsNoHistoryThatAPullerHas` has a lender that is late, and one that freezes.
