# After 100 changes a backup's position was refused, with advice that lost changes

**Found by** an independent model-run test of the clients.

**How it showed.** 101 prefixes were added one by one. A copy from before them was refused, and told to subscribe without a position, which left it stale under a watermark.

**Cause.** The 101st change forgot the oldest, however recent.

**Fix.** The oldest acknowledged edits are merged into one. A position from within it is told of them all, so it may scan some keys twice. Edits are still forgotten after twice `--hold-ttl`, or past 27 MiB, and the error then asks only for a seek with a snapshot.

**Test.** `catalog.TestAPositionOutlastsAnyNumberOfChanges`, and `test/editions`.
