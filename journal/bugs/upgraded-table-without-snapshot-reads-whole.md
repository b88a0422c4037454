# An upgraded table that began with no snapshot read as whole once keys had been added

**Found by** an independent model-run test of the fixes to the file and PostgreSQL sinks.

**How it showed.** `9d9df55` made a table with `--snapshot=no`, and added a prefix. After the upgrade it had 2 rows of 4, and a watermark.

**Cause.** That release did not record skipped rows, so they were inferred from the lack of any snapshot. But the scan of added keys counts as a snapshot.

**Fix.** A subscription that began with no rows, and has never been sought or imported, has skipped rows whatever it has scanned. Exports carry that.

**Open** if the earlier release also sought it, or took the export that it was imported from. Its record is then the same as that of a table which a seek has filled, since that release kept only that there had been some snapshot. The table has no trace of a snapshot's extent either.
So no rule can be right for both. Distrusting all of them would take the watermark from sound tables, whose readers work today. The changelog lists this one among the copies to rebuild.

**Test.** `catalog.TestAnEarlierReleasesScanOfAddedKeysLeavesRowsSkipped`. `TestAnEarlierReleasesSeekWithNoSnapshotLeavesRowsSkipped` is expected to fail.
