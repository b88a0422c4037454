# A consumer that was away for a change of rules and many DDLs gets no stream

**Found by** an independent model-run test of [the budget for definitions](definitions-have-no-budget.md), in one run.

**How it shows.** At a puller of 128 MiB, a consumer stops, a table is added, and a wide table of another database is created and dropped 160 times. The consumer then made no progress in 150 s. Without the change it caught up in 10. `describe` names the memory limit, but the consumer's own note blames etcd. The default limit would take about 20 times as many DDLs.

**Cause.** A stream reads DDLs in steps. `Compare` needs all of them, from the position to now, at once.

**Open.** No fix was tried. It must compare in steps, as [a seek](advised-seek-is-refused.md) must trace in steps. By reading, each refusal also makes that puller's other lagging streams wait a minute, and statuses call `Compare` too.

**Test.** `TestRulesAreComparedAcrossMoreDDLsThanFit`, expected to fail.
