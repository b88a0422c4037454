# Rows whose deletes Kafka had lost outlasted the seek that was to mend it

**Found by** an independent model-run test of the sinks, on three real brokers.

**How it showed.** An unclean election lost the deletes of a `TRUNCATE`. The sink stopped. After its remedy, a seek with a snapshot, a new reader had all the truncated rows for good.

**Cause.** The clear deleted only the rows of present ids. The register was intact, and had forgotten the former one.

**Fix.** When a seek owes every table, the leading part reads each of the register's topics, and deletes the rows that the register has no entry for. Doing that in each part's clear was built first, and dropped: one part's delete could follow another's new row of the same key.

**Cost.** Such a seek reads every topic once more, from its start.

**Test.** `kafka.TestASeekWithASnapshotDeletesTheRowsWhoseDeletesWereLost`.
