# An archive's DDL messages dropped columns of the rows that it kept

**Found by** an independent model-run test of that day's DDL messages for Kafka, which had caused it.

**How it showed.** Narrower `--columns` sent readers a `DROP COLUMN`. So did a dropped table that was created again with fewer columns.

**Cause.** Any difference from what readers had been told became an `ALTER`, as for a mirror.

**Fix.** If new rules or another table would take a column from an archive's readers, their table is renamed to `_fairfeed_kept_…` and a new one is created. Leaving the column in place was weighed: later rows fail if it is `NOT NULL`, and so does a later column of that name.

**Cost.** With `readers=events` no rows come again, so the live ones stay in the renamed table too.

**Test.** `test/tables.TestAReaderWhoRunsTheMessagesHasTheSourcesRows/kept_values`.
