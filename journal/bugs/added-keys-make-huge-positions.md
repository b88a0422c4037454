# After many keys were added, stored positions took megabytes

**Found by** an independent model-run test of the operator's tools.

**How it showed.** An export taken in mid-snapshot was too large for one transaction of etcd, and other subscriptions' acknowledgements waited for up to 21 s.

**Cause.** A position was cut to 8 KiB and then kept out of the other parts' spans, of which added keys make one for each range.

**Fix.** What is stored leaves out the gaps that only other parts' spans make, and they are put back on reading. An earlier puller reads such a position rightly, since it takes only the part's own keys from it.

A change also leaves the division alone if its spans would pass 256 KiB, since they go into exports too, and could make one too large to import. Such keys go to the parts whose spans they lie in.

**Test.** `TestKeysAddedAmongOthersCanBeExportedAndImported`, and `catalog.TestAPositionIsSmallHoweverManySpansItsPartHas`.
