# Hibernating shards of a dead node stayed leaderless

**Found by** a model's reading of TiKV's and PD's source, and then shown on the stand-in.

**How it showed.** With `hibernation_s: 600`, an idle shard kept its dead leader.

**Cause.** Only leaders were ever asked, and a follower wakes when it is.

**Fix.** When a look-up names a leader that does not answer, or none, that shard's followers are asked for a key. The feed looks up a sample of an absent node's shards first, so the rest take a second election.

**Test.** `store.TestHibernatingShardsOfADeadNodeAreWoken`.
