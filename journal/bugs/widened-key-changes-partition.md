# A wider key lost a third of the rows in Flink

**Found by** an independent model-run test of Kafka, files and webhooks.

**How it showed.** After `MODIFY id BIGINT`, readers by primary key held 190 to 213 of 300 rows.

**Cause.** The partition was a hash of the whole record key, with its schema. A row's delete stayed in one partition and its insert went to another.

**Fix.** The register keeps the first key of each table's name, and rows are hashed by that. After a key that does not include it, they go to every partition. [The design](../partitions-across-keys.md) has the options.

**Cost.** In that second case, as many records as there are partitions.

**Test.** `kafka.TestEveryPartitionEndsWithARowsLastValuesWhateverItsKeys`.
