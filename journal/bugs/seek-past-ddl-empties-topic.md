# A seek past a rename or a new key emptied the topic

**Found by** an independent model-run test of Kafka, files and webhooks.

**How it showed.** After `seek --to now` past `RENAME` or `MODIFY id BIGINT`, every row was deleted and none came again. By reading, so did a `change --columns` of the key with no snapshot.

**Cause.** At the start of a stream the sink purged each id whose address differed from the register's. Only the skipped schema change would have asked for the rows.

**Fix.** A seek and a change of rules now owe those rows. No catalog knows what happened between two subscriptions, so the sink also makes sure itself: before such a purge it asks whether the rows are owed, and records a rescan if not. The debt comes first, so a crash between the two loses nothing.
It asks for none if the entry is from later in its own stream, since the schema change is then repeated.

**Cost.** A rescan that the sink asks for begins an epoch, and a subscription with no snapshot wants rows from then on.

**Test.** `kafka.TestAListOfTablesDeletesRowsOnlyOnceTheyAreOwed` and `tables.TestNoPurgeGoesWithoutItsScan`.
