# With `schemas=true`, a new sink with no snapshot stops at rows that were deleted long ago

**Found by** an independent model-run test of [the fix that brought it](heir-without-scan-keeps-other-names-rows.md).

**How it showed.** Two sinks had been merged into one, whose clear left live rows under one name. A later successor with `--snapshot=no` stopped, and asked for a snapshot. Nothing is lost.

**Cause.** The search for schemas' names counts puts that have a later tombstone, until compaction removes them.

**Open.** The fix stays, since without it deleted rows come back. Left to try: remember tombstones while reading, which takes memory for each key.

**Test.** `kafka.TestAnHeirWithNoSnapshotGoesPastDeletedRowsOfAnotherName`, which is expected to fail.
