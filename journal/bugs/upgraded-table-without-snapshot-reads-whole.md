# An upgraded table that began with no snapshot read as whole once keys had been added

**Found by** an independent model-run test of the fixes to the file and PostgreSQL sinks.

**How it showed.** `9d9df55` made a table with `--snapshot=no`, and added a prefix. After the upgrade it had 2 rows of 4, and a watermark.

**Cause.** That release did not record skipped rows, so they were inferred from the lack of any snapshot. But the scan of added keys counts as a snapshot.

**Fix.** A subscription that began with no rows, and has never been sought or imported, has skipped rows whatever it has scanned. Exports carry that, and an import infers it from an earlier release's.

**Open** if the earlier release sought or imported it, and scanned some keys afterwards. No rule can be right then. Two tables were made with `9d9df55` and `--snapshot=no`, sought, and given a second prefix. Only one's seek had a snapshot.
One table had both rows and the other had one, and their exports differed only in names, timestamps and sessions. The table has no trace of a snapshot's extent either.
Distrusting both would take the watermark from sound tables, whose readers work today. The changelog lists this one among the copies to rebuild.

This page first had the steps in the other order, and its test built a record that the release never writes: a seek with no snapshot made it forget every earlier scan.

**Test.** `catalog.TestAnEarlierReleasesScanOfAddedKeysLeavesRowsSkipped` and `TestAnEarlierReleasesExportLeavesRowsSkipped`. `TestAnEarlierReleasesSeekWithNoSnapshotLeavesRowsSkipped` is expected to fail.
