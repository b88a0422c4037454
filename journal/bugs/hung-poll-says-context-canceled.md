# A polled shard did not name its hung node

**Found by** a test of the suspicion that a hung node with only polled shards goes unnoticed. It does not: a poll times out, and the shard follows its leader.

**How it showed.** The status said that the shard waited for "a route (context canceled)".

**Cause.** The poll's timer cancelled it with no cause.

**Fix.** It says which node does not answer.

**Cost.** None.

**Test.** `feed.TestAPolledShardFollowsItsLeaderAwayFromAHungNode`.
