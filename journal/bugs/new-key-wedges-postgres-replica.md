# A DDL on a key stalled a PostgreSQL replica for good

**Found by** an independent model-run test of the sinks. It came with [the sample rows](emptied-replica-hides-behind-sinks-writes.md), and was never released.

**How it showed.** After one change to a table, `MODIFY id BIGINT` or a rename of its key made the sink retry for ever with "SAVEPOINT can only be used in transaction blocks".

**Cause.** The sink gives up a table's samples before its key changes, and then glances at the table. In PostgreSQL that sets a savepoint, and this caller had begun no transaction. MySQL's sessions always have one.
No test saw it, because a table gets its samples at the first write after its snapshot, and the tests of DDLs on keys had none in between.

**Fix.** A glance begins the transaction itself, and so does giving up the samples. The other savepoints did already. The whole of `TestRules` was also run once with samples in every table that has rows.

**Test.** `TestRules`, "no DDL raises an alarm, or hides an emptying that follows", and among the crashes "the key of a table with samples is renamed".
