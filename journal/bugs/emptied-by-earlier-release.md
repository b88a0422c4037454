# In a rolling upgrade, a table that an old puller had rightly emptied was taken for truncated

**Found by** an independent model-run test of the fixes to the sinks. [Another fix](failed-restore-reads-whole.md) had brought it, and no release has it.

**How it showed.** A part went back to a puller of `9d9df55`, which deleted the table's last rows. The new puller then dropped the progress, and the sink stopped.

**Cause.** The progress had a flag that the table has a row, which that release leaves as it is.

**Fix.** `had_rows_at` holds a digest of the position for which that is so, and counts only while that is the stored one. The session would not do, since each claim changes it, nor the timestamp, which a clear does not move.

**Test.** `test/postgres.TestATableThatAnEarlierReleaseHasRightlyEmptiedIsTrusted`.
