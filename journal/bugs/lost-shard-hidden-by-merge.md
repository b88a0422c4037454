# A merge or split soon after an unsafe recovery hid the loss

**Found by** an independent model-run test of the core.

**How it showed.** A shard was replaced by an empty one, and five seconds later merged into its neighbour. No subscription failed, and fresh watermarks covered rows that the store had lost.

**Cause.** The feed saw the route of version 1, but waited ten seconds before it asked the leader, since an old route usually means that placement is behind. By then the keys had a higher version again.

**Fix.** A route of version 1 whose id is above all that the puller has followed at that version is asked about at once. Other old routes still wait: they are common, and a false alarm fails subscriptions.

If no puller looks while the empty shard exists, nothing in the store's routes shows it afterwards. That is one of the [writes that no feed carries](writes-that-no-feed-carries.md).

**Test.** `feed.TestEmptyShardsAreLossesThoughTheyAreSoonMergedAway`.
