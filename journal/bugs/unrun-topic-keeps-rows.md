# Readers kept rows if a topic's rules changed, or it was created again, before its sink had run

**Found by** an independent model-run test of [the fix for skipped changes](skipped-changes-hide-inherited-rows.md).

**How it showed.** A sink with no snapshot was paused before it had written its register. `--where` with a snapshot, or `--remove-table`, then left its readers the rows that should go.
After a delete and a new `create`, a `TRUNCATE` left those that were deleted between.

**Cause.** The sink finds inherited rows by its register's entries. It made up for missing ones only after a seek.

**Fix.** It also does so when new rules come before its first acknowledgement. A tombstone says that its sink may not have run, and a successor at the same place begins as if it had been sought from there.
A table may be removed just because the brokers forbid its topic, so that does not hold up the others.

**The first fix leaked,** as an independent model-run test found. It made a removed table's topic, and sent its keys there. So a table whose rules have changed is now entered only if its topic was there before the sink.
With no such topic, the rows [still stay](topics-readers-keep-unknown-rows.md).

**Tests.** `tables.TestATableThatIsRemovedBeforeItsTopicExistsSendsNoKeys`, `tables.TestReadersOfASinkThatHasYetToRunLoseTheRowsThatGo` and `kafka.TestATableWhoseTopicIsForbiddenCanBeRemovedBeforeTheSinkHasRun`.
