# A `high` shard's recovery waited for as long as a burst on others

**Found by** an independent model-run test of the feed's second stream.

**How it showed.** A burst outran the inbound link, and 30 busy shards changed leaders. Then four quiet shards of a `high` subscription did, and its watermark stood for over 40 s.

**Cause.** A catch-up takes a slot of its node, and waits there for all that its stream has queued. The ordinary stream's catch-ups had every slot.

**Fix.** While any subscription is `high`, an ordinary stream that has had over 2 MiB queued at its node within a minute has one catch-up at a time, unless one has just taken under 2 s.
The test is of bytes and not of delay: a puller that is late for want of CPU often has no queue at the node, and may have thousands of shards to register.

| What was tried first | How another test broke it |
|---|---|
| The present queue alone | A larger burst broke the streams, and the new ones, which had no queue yet, took every slot |
| A shard that was put off slept for a second, and each late message renewed the limit | One small `high` subscription slowed all recoveries on a slightly late stream to one a second. The status blamed a route |
| Such shards then waited in a list of their stream's | They stayed there after `update --priority high` |
| Shards that were lowered joined that list | They stood still, and used up the moves that a raise needed. They now stay where they are, unless their stream has a queue too |
| The limit lasted its minute whatever the stream did | A puller that was on time again made slow catch-ups one by one. It now ends once the stream is prompt with most of its shards |

**Cost.** Such a stream's own shards recover more slowly. As many late pullers as a node has slots can still take them all.

**Test.** `feed.TestAStreamWithAQueueLeavesItsNodesSlotsToHighShards`.
