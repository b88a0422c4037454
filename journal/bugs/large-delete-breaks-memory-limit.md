# One small delete of large rows took a puller to twice its memory limit

**Found by** an independent model-run test that compared the puller's assumptions with the source of TiKV, PD and client-go.

**How it showed.** A transaction deleted 400 rows of 500 KB. TiKV sends that as one event with every old value, and the puller peaked at 250 MiB of 128. Past 256 MiB the node's whole stream ended.

**Cause.** A feed's message was read whole, outside every budget. The stand-in cut such events up, which TiKV does not.

**Fix.** A message of over 8 MiB is parsed as it arrives. An event that does not fit loses its rows, and its shard is [polled for ten seconds](repeated-large-purge-freezes-shard.md); the poll brings the same rows in small messages. A single large row is still taken whole. The stand-in sends a client's command as one event.
Passing the rows on in pieces would save the second transfer. But an event names its registration after its rows, and a stale registration's must be dropped.
It costs ten seconds of polls for each such event, which `fairfeed_shard_retries_total{reason="event_too_large"}` counts.

**Test.** `tikv.TestOnlyTheEventThatIsTooLargeLosesItsRows` and `feed.TestShardWhoseRowsWereSkippedGetsThemByAPoll`.
