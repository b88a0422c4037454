# An unrelated change dropped a renamed column from a replica

**Found by** an independent model-run test of withholding.

**How it showed.** A listed column was renamed while the sink was paused. After `--add-table` of another table, the replica had lost it.

**Cause.** A command had to answer for lost tables, but passed the stops for columns, and for the rules that come with a partition.

**Fix.** It is refused until it answers for those too, and the answer counts from the stop.

**Test.** `view.TestACommandAnswersForAllThatACopyWouldLose`, `tables.TestAReplaySendsWhatWasSentThenOrStillIs/answered` and `tables.TestASharedStagingTableNarrowsNoWholeTable/followed`.
