# A full MariaDB stopped a replica, or had valid rows skipped

**Found by** an independent model-run test of the replicas.

**How it showed.** With no room for an `ALTER`'s copy, the sink stopped for good. If that was a widening, and the sink had dead letters, 100 valid rows were skipped, 99 of them after room had been made.

**Cause.** MariaDB reports a full temporary folder as error 1296, which counted as final. A refused widening was remembered for as long as the sink ran.

**Fix.** Errors 1296 and 1297 only make the sink wait. A refused widening is forgotten at the first commit after a minute.

**Cost.** While rows keep needing a widening that the server refuses, the sink tries it again each minute.

**Test.** `mysql.TestAFullDiskOrAKilledSessionIsNoRefusal` and `replica.TestARefusedWideningIsTriedAgainLater`.
