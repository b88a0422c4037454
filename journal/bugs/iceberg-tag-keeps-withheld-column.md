# Iceberg kept a withheld column under its tag, and through a replay

**Found by** an independent model-run test of the Iceberg sink, and the replay by reading.

**How it showed.** The tag `compacted` had all the values for as long as the reload took. After a seek back, so had the current snapshot.

**Cause.** The tag moved only at a compaction's usual time, and nothing was shown before the stream had caught up.

**Fix.** A narrowed table is shown from the start of its epoch, with no watermark, and a removed one is dropped then. A shown table that has no compacted version is compacted at once, which also gives a new table its tag.

**Cost.** The tag has the old snapshot until that compaction ends.

**Test.** `iceberg.TestNarrowedRowsLeaveTheTableAndItsTagDuringAReplay`.
