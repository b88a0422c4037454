# Pullers disagreed on whether an import's end was a schema change

**Found by** an independent model-run test of imports, flashbacks and moves.

**How it showed.** One of a Kafka sink's two parts was behind when Lightning ended and the puller restarted. It deleted all 100 rows of the imported table, and only its own 48 came again.

**Cause.** [The rule that skipped a table](overlapping-imports-lose-rows.md) went by a follower's memory of earlier labels. One that loaded later lacked it, and made a change that the other part had passed.

**Fix.** What a task's end scans is all in that task's record.

**Cost.** The second scan now always happens. A puller of the release before still skips it, so no import should run during that upgrade.

**Test.** `schema.TestAPartitionIsScannedWhenItsLastImportEnds` and `imports.TestOnlyALabelThatIsScannedAfterATaskStandsInForIt`.
