# Two stores with one pattern of topics deleted each other's rows

**Found by** an independent model-run test of Kafka, files and webhooks.

**How it showed.** Two TiDB clusters wrote different databases to one Kafka, both with `cdc.{schema}.{table}`. Each start of either sink deleted all the other's rows, under the status `delivering`.

**Cause.** The register was named by the pattern and keyed by table id, and ids repeat across stores. The other's table looked like the sink's own under a former name.

**Fix.** Format 2 of the register has the store's cluster id in each table's key, and gives each topic to one store. Records name their store too, and no purge or clear deletes another's. A sink of raw keys stops at another store's rows of its keys.
A register for each store would have been simpler, but its name is the sink's identity, and operators have made and permitted it by hand.
An entry of format 1 is migrated by the subscription whose id it has, or by one that follows any of that subscription's tables under the same id and name, and is [known not to be a twin](twin-store-inherits-old-topic.md).
Folders already name their subscription's id. A webhook's receiver cannot be asked who else writes to it.

**Cost.** About 30 bytes in each record, before compression. A store that was restored under another cluster id needs other topics.

**Test.** `kafka.TestTwoStoresShareAPatternAndNoTopic`, `TestEachStoreMigratesItsOwnEntriesOfTheFirstFormat` and `TestRawKeysThatAnotherShapeOrStoreHasLeftAreRefused`.
