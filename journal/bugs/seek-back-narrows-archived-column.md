# A seek back narrowed an archive's column at readers of DDL messages

**Found by** an independent model-run test of [the fix for seeks back](seek-back-does-not-undo-ddl.md), which caused it. No release has it.

**How it showed.** An archive in Kafka had `ddl=true`. After `MODIFY a BIGINT` and a large value, it sought back. Its readers got an `ALTER` back to `INT`, which MySQL refused, and they were stuck.

**Cause.** An archive's table was altered back with its later rows in it.

**Fix.** A column that keeps its id has only been widened, so readers keep the later type until the stream has passed the last of those DDLs. A table with a converted column is set aside and sent again, as in a replica.

**Test.** The case `rewound_types` of `TestAReaderWhoRunsTheMessagesHasTheSourcesRows`.
