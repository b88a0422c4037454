# After a topic's register was lost, its keys got other partitions or schemas

**Found by** an independent model-run test of recent fixes.

**How it showed.** The register was deleted, and the sink updated as the manual says. If the topic had grown or its key been widened, readers ended with 18 to 21 of 30 rows. An upgraded Debezium topic got other bytes for its `BIGINT UNSIGNED` keys, so deleted rows stayed.

**Cause.** Only the register knew how keys were hashed and written. The sink assumed the present key and count, and guessed the schemas from the last 4,096 records.

**Fix.** It reads such a topic whole, and notes each form of key and the counts that explain its partitions. A name keeps its hash if it has had one form, which is the present one and fits the count. Otherwise it [goes to every partition](../partitions-across-keys.md). The keys' own schemas show whether they are plain.

**Cost.** One reading of each topic, which begins again after a failure. A table whose key was once widened goes to every partition from then on.

**Tests.** `kafka.TestAfterALostRegisterEachRowReachesItsEarlierRecords` and `TestAfterALostRegisterKeysKeepTheirSchemas`.
