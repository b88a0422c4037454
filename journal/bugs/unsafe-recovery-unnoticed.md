# An unsafe recovery went unnoticed if no puller was following its shards

**Found by** an independent model-run test of streams. The manual admitted it.

**How it showed.** Two shards were lost and came back empty while the only puller was stopped. The consumer then got a fresh watermark, with 40 rows in its copy and 36 in the store.
The same holds for an heir that takes over from a puller which died in the same accident.

**Cause.** The feed compared a route's version only with the one that it had in memory.

**Fix.** The pullers keep in etcd, under `/fairfeed/splits`, the subscribed keys whose shards are past version 1. An unsafe recovery makes its empty shards at version 1.
Such a route for such a key takes the existing path: its keys wait, and if a leader serves it the subscriptions fail with the reason.

A floor of versions for each shard would also catch a replica that was promoted from before a split, but takes megabytes and changes all the time. In a real store all shards are past version 1, so this record is the outline of the subscriptions, and stands still.
It is cut at 16 KiB, which is some hundreds of ranges; later keys have only the old protection. No version shows a promoted replica that merely lacks its last writes.

It costs each puller one read of etcd a second.

That record has since been [replaced by the shards' ids](shard-lost-before-it-is-recorded.md).

**Test.** `feed.TestShardThatWasRebuiltWhileNobodyFollowedItIsALoss`.
