# After a repartitioning, an archive kept rows through a TRUNCATE

**Found by** the tests of [the archives' rule](../archives-keep-everything.md).

**How it showed.** An archive does not skip `truncate`. A table was repartitioned and later truncated. The readers of files still gave the rows of its former partitions, and so did Redis, OpenSearch and Kafka.

**Cause.** A repartitioning is no removal, so the former partitions' rows count as kept. A later removal names only the partitions of its own time, and nothing joined the earlier ones to the table.

**Fix.** The driver [notes each table's former partitions](../archive-notes.md), and a `TRUNCATE` or a `DROP` of the whole table clears them too. The format of the files and their readers stay as they were.

**Test.** The chapter "swaps" of `tables.TestEverySinkConforms`, and `sink.TestOnlyARepartitioningLeavesFormerIDs`.
