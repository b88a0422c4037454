# When one recovery replaced several shards, a merge still hid some of them

**Found by** an independent model-run test of the fixes to the feed.

**How it showed.** Only some of the lost shards' subscriptions failed. The others kept wrong copies under fresh watermarks.

**Cause.** [The first fix](lost-shard-hidden-by-merge.md) had two holes. Routes were asked about one at a time, and dropped while another was. And once one empty shard had been taken in, those with lower ids no longer counted as new.

**Fix.** Every suspect route is kept, and eight are asked about at a time, apart from the failing of subscriptions. After one loss, every outdated route of version 1 is asked about at once.

**Test.** `feed.TestEmptyShardsAreLossesThoughTheyAreSoonMergedAway`.
