# After a seek, a DDL message gave kept rows another column's values

**Found by** an independent model-run test of that day's DDL messages for Kafka.

**How it showed.** An archive sought past `DROP b`, `RENAME COLUMN a TO b` and `ADD d`. The message dropped `a` and kept `b`.

**Cause.** Once each definition had an id that the other lacked, every column went by its name.

**Fix.** In one table, columns go by their ids, and only those that are left over by their names, as a converted one must.

**Test.** `test/tables.TestAReaderWhoRunsTheMessagesHasTheSourcesRows/kept_values`.
