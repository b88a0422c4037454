# A dropped table's last changes come from the store after a drain

**Found by** an independent model-run test of the logs that follow slices.

**How it showed.** A table was written and truncated while a consumer was away, and both pullers were restarted in turn. Its changes from before the `TRUNCATE` were then read from the store. No row was lost, and the other tables' came from logs.

**Cause.** An owner copies only the keys that it follows, and none follows a table that has left every subscription.

**Open.** A copy would spare the bytes and not the reads. A leg has the feed follow all of its keys up to the present, so the store is asked for each of those shards anyway, even at a puller that has their log. That took 0.3 s for 1,000 shards.
The fix is for a leg of tables to follow no key beyond the DDL that takes it away, and then to copy such keys too.

**Test.** `simulation.TestAnHeirCopiesKeysThatNobodyFollowsAnyMore` is expected to fail.
