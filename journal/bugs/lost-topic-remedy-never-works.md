# The remedy for a deleted topic left the sink stuck

**Found by** an independent model-run test of Kafka, files and webhooks.

**How it showed.** After the table was removed and added again, as the error said, the sink repeated the error.

**Cause.** It heard of both changes together, and wanted a clear of all its keys.

**Fix.** A clear or an owed scan of any lost table is enough, and the sink has the other lost tables scanned itself. The error names `--rescan-table`, which is one step.

**Cost.** None.

**Test.** `kafka.TestALostTopicIsFilledOnceOneOfItsTablesIsAskedFor` and `tables.TestNoPurgeGoesWithoutItsScan/lost`.
