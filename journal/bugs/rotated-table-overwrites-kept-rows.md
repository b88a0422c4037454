# In Redis and OpenSearch, the next table of a name overwrites an archive's kept rows

**Found by** an independent model-run test of the archives. `5f0f7990` has it too.

**How it shows.** After `RENAME TABLE log TO log_2026; CREATE TABLE log LIKE log_2026`, a new row replaces the deleted one that had its key. Replicas keep both.

**Cause.** A rename leaves an archive's rows at their old address, and its rescan brings only live rows to the new one.

**What would fix it.** A rename would have to move the kept rows, by copying within the server, and survive a crash in the middle. That has not been tried.

**Test.** `test/tables.TestAnArchiveHasJustTheRowsThatItMustKeep`, which is expected to fail.
