# A process that cannot run a sink still gets its parts at times

**Found by** an independent model-run test of [the rule for moving parts](../sinks-follow-health.md). No row was lost.

| When | What happened | Cause |
|---|---|---|
| After a resume, a seek or an import | Five of eight sinks went to a puller without their secret, and left it within about 12 s | A part that nobody runs starts with no check, and a new version of a sink voids what was known |
| All runners are full | A part lagged 78 s and rising, though it could have changed places with one that needs no secret | Older sinks choose first, and never give way |
| `verify` | It failed for a missing secret | The comparison picks its runner without regard to fitness |

**Open.** Left to try: keep fitness for as long as the URI is the same, place the parts with the fewest fit runners first, and compare where the part runs.

**Test.** `sink.TestAPartLeavesAnUnfitProcessWhenAllAreFull` is expected to fail. The other two have none.
