# After a seek forward, readers of DDL messages lacked tables and partitions

**Found by** a reading of the code. The test below then showed it.

**How it showed.** A MySQL that ran the messages failed at the first row of a table or a partition that had come in the skipped time.

**Cause.** A list told readers only of names and columns. The register had no record of their partitions.

**Fix.** Each list but the first sends `CREATE TABLE IF NOT EXISTS` for a table that is new to them. The register has a digest of each table's partitions, and a list repartitions a table whose digest differs. An archive's loses its partitioning instead.

**Test.** The cases `skipped_copies` and `skipped_events` of `tables.TestAReaderWhoRunsTheMessagesHasTheSourcesRows`.
