# A process that cannot run a sink still gets its parts at times

**Found by** an independent model-run test of [the rule for moving parts](../sinks-follow-health.md). No row was lost.

| When | What happened | Cause |
|---|---|---|
| After a resume, a seek or an import | Five of eight sinks went to a puller without their secret, and left it within about 12 s | A part that nobody runs starts with no check, and a new version of a sink voids what was known |
| All runners are full | A part lagged 78 s and rising, though it could have changed places with one that needs no secret | Older sinks choose first, and never give way |
| `verify` | It failed for a missing secret | The comparison picks its runner without regard to fitness |

**Fix.** A part that fails before it has delivered has its destination checked at once, and so leaves in about a second. Room still goes by arrival, but sinks that fewer runners can run choose first.
A runner checks the destination before it compares, and if that fails the next runner is asked. Checking only after a failure was not enough: with no mount, the comparison waits for a watermark.

Checking before every start would spare even that second. But each failover would wait for a check, and a destination that hangs would hide its error for 8 s a runner.

**Tests.** `sink.TestAPartThatStartsAgainLeavesAnUnfitProcessAtOnce`, `sink.TestAPartLeavesAnUnfitProcessWhenAllAreFull` and `sinks.TestVerifyPassesOverProcessesThatCannotReadTheCopy`.
