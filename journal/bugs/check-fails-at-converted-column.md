# `check` failed a sound store for a DDL

**Found by** an independent model-run test of restores and upgrades.

**Cause.** A conversion rewrites rows with no change in the feed, and `check` never asked whether a definition had changed between its snapshots.

**Fix.** After a difference it reads the definitions at both times, and compares again without the tables whose definitions differ or are in the midst of a DDL. The other tables can still fail it.

**Test.** `TestCheckComparesTheTablesThatADDLLeavesAlone`.
