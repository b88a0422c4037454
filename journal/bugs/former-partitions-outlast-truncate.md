# After a repartitioning, an archive in files keeps rows through a TRUNCATE

**Found by** the tests of [the archives' rule](../archives-keep-everything.md).

**How it shows.** An archive does not skip `truncate`. A table is repartitioned and later truncated. The readers still give the rows of its former partitions.

**Cause.** A repartitioning is no removal, so the former partitions' files count as kept. A later removal names only the partitions of its own time, and nothing joins the earlier ones to the table.

**What would fix it.** Markers would have to say which table's earlier partitions a removal ends, and each reader would have to follow that. That has not been tried.

**Test.** `test/tables.TestAnArchiveHasJustTheRowsThatItMustKeep`, which is expected to fail.
