# With `schemas=true`, a clear deletes no row that a subscription of another name wrote

**Found by** an independent model-run test of the fixes to the Kafka and webhook sinks.

**How it showed.** `orders` was deleted, and `orders-v2` created with the same keys and topic. Readers kept 50 rows that the store had deleted meanwhile, also after a rescan.

**Cause.** A record's key holds its schema's name, which has the subscription's. So the same row has another record key, and another partition, under each name, and the sweep takes the old ones for foreign.

**Open.** Accepting any name is a small change, and was not made. The deletes would go to the old partitions and the new rows to others, so a reader without versions could apply a delete after its row: lost rows in place of stale ones. Left to try: keep the first name in the topic's identity, as its number of partitions is kept.

**Test.** `kafka.TestAClearDeletesAPredecessorsRowsWithSchemas`, which is expected to fail.
