# Raw keys waited for definitions in a store without TiDB

**Found by** an independent model-run test of the feed.

**How it showed.** A transaction was open on `messages/1`. A subscription to the keys from `s15` on had no watermark until it ended, and the status blamed the consumer.

**Cause.** The store counted as having TiDB unless the shard of `mDB` resolved within 2 s, and a stream kept that plan for as long as it lasted.

**Fix.** The puller reads the definitions' keys, which no neighbour's lock holds up. If that fails too, the stream waits, since an unknown answer is no "no", and takes a new plan once a look succeeds. The status says when the definitions lag.

**Cost.** One more read when a puller first looks.

**Test.** `TestAStoreWithoutTiDBNeedsNoShardOfDefinitions`, `TestAStreamLetsGoOfTheDefinitionsOnceThereProveToBeNone` and `TestAStatusSaysWhenTheDefinitionsAreHeldUp` in `test/tables`.
