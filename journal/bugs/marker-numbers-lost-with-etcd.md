# If a folder is restored and the catalog has lost its numbers too, they are used again

**Found by** reading [the fix for imports](marker-numbers-still-reused.md).

**How it shows.** A folder is restored from a backup. So is etcd, or the subscription is imported into a new one, or over a day after its delete, or from before its sink moved. The folder is then right, but a reader who goes on from its last marker lacks the rows under the numbers that it had passed.

**Cause.** Only the folder, the catalog and the reader ever knew how long the chain was. To the sink, a restored folder is then the same as one whose sink had stopped at the backup.

**Open.** Left to try: tell the witnesses of the numbers, or fill as many as could have been used since the backup.

**Test.** `catalog.TestAnImportIntoANewEtcdKnowsTheMarkersNumbers`, which is expected to fail.
