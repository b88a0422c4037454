# A stale page from a new leader could miss a commit

**Found by** a model's reading of TiKV's source against the puller's.

**How it showed.** Only once the stand-in did as TiKV does: two pages of one shard as of one time differed.

**Cause.** With `--zone`, a page goes to a follower as a stale read. If that peer has become the leader, TiKV serves the read even above its safe timestamp, and skips raising `max_ts` because of the flag. An async commit can then land at or below the snapshot, in neither the page nor the changes.

**Fix.** Before a node's first stale page at a timestamp, the puller sends it one ordinary `KvGet` at that timestamp. TiKV raises `max_ts`, which is the whole node's, before it asks whether it leads. A restart or an election takes `max_ts` from PD, so the raise holds.

**Not chosen.** Sending no stale read for a timestamp under a few seconds old. That guesses that the node's rounds of resolved timestamps are running.

**Cost.** One round trip for each node and snapshot.

**Test.** `test/store.TestAStalePageFromALeaderHasEveryCommit`.
