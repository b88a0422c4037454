# An import that resumed after more than a day was never scanned

**Found by** a model's reading of [the fix for a second try](retried-restore-loses-rows.md). A test of the watcher then showed it.

**How it showed.** Lightning half filled a table on a Friday, with no labels, and went on from its checkpoint on Monday. The table had rows by then, and so was spared.

**Cause.** The first run's record expired after a day.

**Fix.** It stays until a day after the tool's first run beyond that day, however late that is. The record notes that run's end in a new field.

No bound covers every case, since nothing tells a failure from a success. With none, each run would scan every table that the tool had ever filled. What is left belongs to [the writes that no feed carries](writes-that-no-feed-carries.md).

**Cost.** A tool's run scans the tables of its last run however long ago that was, and one that runs often scans each table for two days in place of one. Lightning's labelled tables were spared, [which lost rows too](retry-without-label-loses-rows.md).

**Test.** `imports.TestAToolMayResumeTheTablesOfItsLastRunAtAnyTime`.
