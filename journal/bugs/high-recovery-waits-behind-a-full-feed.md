# A `high` shard's recovery waited for as long as a burst on others

**Found by** an independent model-run test of the feed's second stream.

**How it showed.** A burst outran the inbound link, and 30 busy shards changed leaders. Then four quiet shards of a `high` subscription did, and its watermark stood for over 40 s.

**Cause.** A catch-up takes a slot of its node, and waits there for all that its stream has queued. The ordinary stream's catch-ups had every slot.

**Fix.** While any subscription is `high`, an ordinary stream with over 2 MiB queued at its node has one catch-up at a time.
The test is of bytes and not of delay: a puller that is late for want of CPU often has no queue at the node, and may have thousands of shards to register.
A first fix went by the present queue alone. The same test then broke the streams with a larger burst, and the new ones, which had no queue yet, took every slot with long catch-ups. So the limit lasts for a minute, or until a catch-up has been quick.

**Cost.** Such a stream's own shards recover more slowly until its queue has gone. As many late pullers as a node has slots can still take them all.

**Test.** `feed.TestAStreamWithAQueueLeavesItsNodesSlotsToHighShards`.
