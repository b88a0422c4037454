# A snapshot kept asking a node with hung reads, long after its leaders had moved

**Found by** an independent model-run test that compared the puller's assumptions with the source of TiKV, PD and client-go.

**How it showed.** A node answered pings and no reads, and its leaders were moved away. The snapshot went on at six shards every 30 s, and was unfinished after ten minutes.

**Cause.** Queued tasks were looked up again only for a node that failed its probe. So each in turn took a slot, waited out its patience, and was then looked up alone.

**Fix.** A call that has been silent for 5 s looks up its own shard, and again every 5 s. If the leader has left, the call ends, and all of the job's tasks for that node are looked up again. Catch-ups from the store take the same path.
Sampling every node that a job has not heard from was rejected: thousands of jobs that only wait their turn would each have asked placement. Calls in slots are bounded by the scan cap.

**Test.** `backfill.TestShardsFollowTheirLeadersAwayFromANodeThatAnswersOnlyProbes`.
