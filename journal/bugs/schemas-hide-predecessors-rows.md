# With `schemas=true`, a clear deleted no row that a subscription of another name wrote

**Found by** an independent model-run test of the fixes to the Kafka and webhook sinks.

**How it showed.** `orders` was deleted, and `orders-v2` created with the same keys and topic. Readers kept 50 rows that the store had deleted meanwhile, also after a rescan.

**Cause.** A record's key holds its schema's name, which has the subscription's. So the same row has another record key, and another partition, under each name, and the sweep takes the old ones for foreign.

**Fix.** A sink that is new to a topic looks for the latest row of a key that it follows, and takes the name from there. Its identity keeps that name, as it does the number of partitions. The record keys then stay the same, byte for byte.

Accepting any name in the sweep would not be enough. The deletes would go to the old partitions and the new rows to others, so a reader without versions could apply a delete after its row. Taking the name from the topic's first rows was rejected too, since in a shared topic those may be a neighbour's.

The search goes backward, and goes on from where it was after a failure. A newcomer to a shared topic reads all of it once.

**Second fix.** A sink has one name, so one that took over the keys of two predecessors still missed the rows of one. An independent model-run test showed that with no fault. The sweep now accepts any name too, and deletes each row under the record key that it has.
Those rows do change partitions, as they do in any handover between running sinks with schemas. Their deletes are committed before the new rows, and have a lower version.

**Test.** `kafka.TestAClearDeletesAPredecessorsRowsWithSchemas` and `TestAClearDeletesTheRowsOfTwoPredecessorsWithSchemas`.
