# After a seek over a repartitioning, the readers of an archive in files had rows with no key twice

**Found by** an independent model-run test of the archives.

**How it showed.** `table_rows` gave each live row under its former id and under its new one.

**Cause.** The readers set such rows apart only where a definition said `reloaded`, which takes a DDL that the sink has passed.

**Fix.** They also do so if the first definition without the id is in a later epoch's list. That cannot be told from a skipped `TRUNCATE`, whose rows go apart too, as in a replica.

A later test found that former ids' rows came twice too, with NULL for their key, once its column was renamed. Nothing in the files says that two ids' columns are the same, so those go apart as well.

**Test.** `files.TestTheRowsOfAFormerKeyAreReadApart`, and `files.TestRowsWithNoKeyThatASkippedDDLHasMovedAreReadApart`.
