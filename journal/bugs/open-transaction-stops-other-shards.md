# After a restart, one open transaction stopped all changes of its slice

**Found by** an independent model-run test of the core.

**How it showed.** A transaction held one key of one shard. After the puller's restart, the consumer got no change of the 19 other shards until the transaction ended.

**Cause.** All keys that the log lacked shared one repair, which waited until the least resolved of them had passed the log's start. A gap in a running leg waited for a locked shard in the same way, if that was lacking too.

**Fix.** A repair that waits leaves out the shards that are unresolved and over 3 s behind, and a later one takes them. That also covers shards whose node is away.

A leg's first repair does so only when no shard has come free for 3 s. After a cold start, shards are resolved in no order for many seconds, and to begin with the first few would cut the leg into thousands of ranges. So after a restart the other shards' changes are up to 4 s later than they could be. A timer for every repair would not do: steady gaps replace a waiting repair more often than that.

**Test.** `leg.TestAnOpenTransactionKeepsNoOtherShardFromItsRepair`.
