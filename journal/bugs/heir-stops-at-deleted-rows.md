# With `schemas=true`, a new sink with no snapshot stops at rows that were deleted long ago

**Found by** an independent model-run test of [the fix that brought it](heir-without-scan-keeps-other-names-rows.md).

**How it showed.** Two sinks had been merged into one, whose clear left live rows under one name. A later successor with `--snapshot=no` stopped, and asked for a snapshot. Nothing is lost.

**Cause.** The search for schemas' names counted puts that had a later tombstone, until compaction removed them. It read backward, and remembered no key.

**Fix.** It now reads as a clear does, with the same code (`kafka/survey.go`), and so judges each key by its last record, [in bounded memory](../kafka-clear.md#bounded-memory). If all the keys' rows are deleted, the sink takes the name of the latest, so that a key's next row follows its tombstone.

**Cost.** The search may take disk, as a clear does.

**Test.** `kafka.TestAnHeirWithNoSnapshotGoesPastDeletedRowsOfAnotherName`.
