# A table that the operator had kept was taken for a restore's leftover

**Found by** an independent model-run test of the replicas.

**How it showed.** It was renamed, left out and renamed back. At the next restart it became `fairfeed.leftover_…`.

**Cause.** Any table with the sink's mark and no record was moved, whether or not anything had been restored.

**Fix.** Only a sink whose progress was restored has leftovers, and it stays so until they are gone.

**Test.** `test/replicas.TestRules`, "with no restore, a table that somebody has kept stays".
