# A read that failed let watermarks pass a restore

**Found by** an independent model-run test of earlier suspects, after a model's review of the design.

**How it showed.** With round trips of 2.2 s to the storage nodes, watermarks passed a table that BR had created and filled.

**Cause.** The read of TiDB's last id had 2 s. When it failed, the record was published unsaved, and held no table.

**Fix.** That read runs beside the rounds for as long as it needs, and streams see only stored records. Until a sign has its record, the records count as unknown.
A definition also waits for a reading of etcd that is later than itself. Before, a puller that had just lost etcd could pass a restore's new table for 5 s.

**Cost.** All tables wait while a sign cannot be recorded, as when etcd refuses writes. A DDL can cost one more read of etcd.

**Test.** `imports.TestNothingPassesARestoreUntilItsTablesAreKnown`, and `tables.TestADefinitionWaitsForRecordsThatAreLaterThanItself`.
