# A replay from before wider rules replaced values that only a Kafka archive had

**Found by** an independent model-run test of the sinks.

**How it showed.** `--columns` was widened, a row was deleted, and the sink was sought back to before its insert. The replayed record lacked the column, and replaced the kept one.

**Cause.** Rules apply forwards, so a replay has the former columns. The values had come by a scan, which brings only live rows again.

**Fix.** The register notes when each table's rules were widened. The first list of a generation that begins earlier sets the rows aside, and has the table scanned.

**Test.** `kafka.TestAReplayFromBeforeWiderRulesSetsAnArchivesRowsAside`, and the case `widened_archive` of `tables.TestAReaderWhoRunsTheMessagesHasTheSourcesRows`.
