# Rows whose deletes Kafka had lost outlasted the seek that was to mend it

**Found by** an independent model-run test of the sinks, on three real brokers.

**How it showed.** An unclean election lost the deletes of a `TRUNCATE`. The sink stopped. After its remedy, a seek with a snapshot, a new reader had all the truncated rows for good.

**Cause.** The clear deleted only the rows of present ids. The register was intact, and had forgotten the former one.

**Fix.** When a seek owes every table, the leading part reads each of the register's topics, and deletes the rows that the register has no entry for. Doing that in each part's clear was built first, and dropped: one part's delete could follow another's new row of the same key.

The same test found two more ways. An import of an older export notices no loss, and its replayed `TRUNCATE` read only from where the id was entered again. An id that a list enters with no scan is now purged from its topic's start.
And no seek repeats a lost DDL message. Making the tables anew would not help, since the rows that followed the message may remain in other partitions, where a new reader meets them first. So with `ddl=true` the stop asks for new topics.

**Cost.** Such a seek reads every topic once more, from its start.

**Test.** `kafka.TestASeekWithASnapshotDeletesTheRowsWhoseDeletesWereLost`, and `TestAReplayedTruncationDeletesTheRowsWhoseDeletesWereLost`.
