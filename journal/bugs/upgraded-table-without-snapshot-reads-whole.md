# An upgraded table that began with no snapshot read as whole once some keys had been scanned

**Found by** independent model-run tests of the file and PostgreSQL sinks, and of the operator's tools.

**How it showed.** `9d9df55` made a table with `--snapshot=no`, and added a prefix. After the upgrade it had 2 rows of 4, and a watermark.

**Cause.** That release did not record skipped rows, so they were inferred from the lack of any snapshot. But the scan of some keys counts as a snapshot.

**What failed.** Two fixes listed the histories that are known to lack rows, one for a catalog and one for an export, and trusted all others. They missed a rescan of some keys, an import that sent no rows, and a seek with no snapshot.

**Fix.** One rule judges both, and it trusts only what the record shows (`shape.mayLackRows`). A subscription that began with no rows is whole if it was sought with a snapshot and has scanned nothing since, or if its edits have scanned every key. Keys that an edit added with no scan count as lacking in any subscription. This release's own seeks, changes and imports record the answer either way.

**Cost.** Some sound tables lose their watermark until a seek with a snapshot: those that began with no rows, were filled by a seek, and then scanned more keys, or whose filling edit has been forgotten.
No rule could spare them. Two tables were made with `9d9df55` and `--snapshot=no`, sought, and given a second prefix. Only one's seek had a snapshot. One table had both rows and the other had one, and their exports differed only in names, timestamps and sessions.

**Open** for a table that began with its rows, which is trusted still. That release left no trace of a row that it left out, nor of whether a seek went forward or back. So any might lack rows, and only distrusting every upgraded table would catch them all.
Distrusting those whose last seek had no snapshot would catch some, and sound replays with them. That was not tried. The changelog lists the steps after which a table must be rebuilt.

**Test.** `catalog.TestAnEarlierReleasesCopyIsWholeOnlyIfItsRecordShowsThat`. `TestACopyThatAnEarlierReleaseSoughtForwardIsNotWhole` is expected to fail.
