# An archive had a rotated table's rows twice

**Found by** an independent model-run test of the replicas.

**How it showed.** A table with a reader's index was renamed, and a new one created under its name. Both had the old rows.

**Cause.** The husk that the swap left passed for a dropped table whose rows must stay.

**Fix.** A husk's rows are never kept.

**Test.** `test/replicas.TestRules`, "a rotated table has its rows once, and takes them along when it is dropped".
