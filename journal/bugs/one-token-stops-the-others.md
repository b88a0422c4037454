# One consumer's token could use up what all the others need

**Found by** a model-run reading of the manual, which said that a token had no limits.

**How it showed** By reading; the tests below show each case. A token could fill the heap with streams or waiting calls, the port with idle connections, and the budget for sends with uploads. Takeovers in a loop would use up the writes to etcd, and each seek stored all of the ranges again, uncounted, until etcd refused everyone's acknowledgements.

**Cause** Everything was shared first come, first served.

**Fix**

| What | Rule |
|---|---|
| Streams and calls | Half of the room that a new stream must leave free goes by its own token's count. Past 1,024 calls, a token's next needs room too |
| Uploads | A token has at most seven eighths of their budget, and nobody waits behind it |
| Connections | Only a fifth of the places are for those with no call |
| Takeovers | A subscription that is past its share may not use the second half of the burst |
| Seeks by consumers | Each is charged for what it stores, against a share of its own |

A fixed quota for each token was not chosen: one token rightly serves thousands of consumers in some clusters, and these rules refuse nothing but seeks while there is room. The shares of etcd are kept by each puller, so they are small enough for two dozen.

The rest is no hole:

- Positions already share etcd fairly, by bytes, with one place in the queue for each part.
- A consumer's seek drops its own undelivered changes and ends its own streams. Its token could do both by acknowledging and taking over. The new scan goes behind older ones of its size, and gets only what live changes leave.
- An administrator can have any secret in `--sink-secrets` sent to any host. That directory is there for administrators to use in sinks, and one can already read every row and write through every such credential. It keeps secrets out of etcd, statuses and logs, and is no barrier between administrators. Nothing outside it can be named.
- A webhook is plain or unsigned only if its administrator's URI says so.
- A flood of new connections needs no token, and is for a firewall to stop.

**Test** `TestATokenWithFewStreamsIsLetInAfterOneWithManyIsRefused`, `TestOneCallersUploadsLeaveRoomForAnothers`, `TestUnusedConnectionsMakeWay`, `TestASubscriptionThatKeepsTakingOverLeavesHalfOfTheBudget` and `TestAConsumerMaySeekOnlySoOften`.
