# An inherited row with a zero date in its key stopped a topic

**Found by** an independent model-run test of [the fix for topics with no snapshot](unsnapshotted-topic-keeps-truncated-rows.md), which brought it in. No release has it.

**How it showed.** A drop, a `TRUNCATE` or `--remove-table` stopped a Debezium sink at rows that it had never written.

**Cause.** Such a key is written as another date's, so its delete was refused like any other change of it.

**Fix.** Where the whole table goes, the delete can take no row that stays, so it is written. Where some partitions stay, it is [written unless one of them has that key](skipped-changes-hide-inherited-rows.md).

**Test.** `tables.TestWhatTheDeleteOfAnInheritedRowCarries`.
