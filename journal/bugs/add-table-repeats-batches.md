# After a change of parts, new rules or a rescan made batches apply changes twice

**Found by** an independent model-run test.

**How it showed.** `change --parts --changes-only` was followed by an `--add-table` of another table, before the new part had caught up. All that a former part had stored came again in spite of `Positions`, with no `Clear`. After a rescan the repeats came before its `Clear`.

**Cause.** The former parts' keys lost whatever a later edit lists as cleared or scanned. An edit of rules lists all keys, which a stream narrows as it opens. A rescan's clear waits until the replay is over.

**Fix.** Neither takes keys from a former part. The client already lets changes come again from each `Clear` that it sees. A part's own position from before a change of parts had the same mistake for rescans.

**Cost.** None.

**Test.** `TestACopyIsRightAfterOneOperationBehindADDL` in `test/tables`, and in `test`, `TestBatchesRepeatNothingIfARescanFollowsAChangeOfParts` and `TestBatchesRepeatNothingOfRescannedKeysThatStayInTheirPart`.
