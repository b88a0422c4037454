# A Kafka archive's DDL messages failed on the rows that it had kept

**Found by** an independent model-run test of the sinks.

**How it showed.** Rows were deleted so that a `NOT NULL`, a narrower type or a primary key could be added. A MySQL that ran the messages still had them, and refused each. A lenient one would have cut their values.

**Cause.** The messages set a table aside only before it would lose a column.

**Fix.** A column that takes NULL at the readers goes on doing so. The table is set aside before another key or a type that may not hold every value, and its rows come again, for events too.

**Test.** The cases `strict_archive_copies` and `strict_archive_events` of `tables.TestAReaderWhoRunsTheMessagesHasTheSourcesRows`.
