# A move that was made twice left a hole in a folder

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A restore of etcd undid the move of a file sink, which went on in its first folder. The same move was then accepted again, and the second folder lacked the changes in between.

**Cause.** Any folder with a later epoch than the last known move passed for the present one.

**Fix.** A folder that has had nothing since the last import is refused, once the subscription has gone on from that import.

**Cost.** None.

**Test.** `TestSinksKeepTheirRowsThroughOperationsAmongDDLs`.
