# A node that was lost during a recovery froze the watermark for good

**Found by** an independent model-run test of the feed.

**How it showed.** A node went silent while a long catch-up was queued for it. The store failed over in 5 s, and 90 s later 419 shards still waited for a scan slot on the dead node.

**Cause.** A queued shard keeps its route, and only registered ones were parked with their node. The queue usually drains anyway, since the window of registrations needs no grant. A long catch-up does need one, keeps its turn, and so stopped the window; and nothing is granted on a node that does not answer.

**Fix.** When a node is doubted or marked down, its queued shards leave the scheduler and are parked with the rest.

**Test.** `feed.TestShardsThatAreQueuedForALostNodeTakeTheirNewLeaders`.
