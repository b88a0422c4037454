# A MySQL that syncs once a second lost acknowledged changes

**Found by** an independent model-run test against the servers' manuals.

**How it showed.** With `innodb_flush_log_at_trx_commit=0`, a crash took back 0.8 s of changes that the store had since forgotten. The replica needed a snapshot.

**Cause.** A commit counted as durable. No session can make it so, as it can in PostgreSQL.

**Fix.** Unless the server syncs its redo log and any binary log at each commit, a second connection watches the redo log, and [the acknowledgement waits for it](../replica-rules.md#durability).

**Cost.** On such a server, one more connection, and acknowledgements and pauses that take a second or two longer. A MySQL before 8.0.30 does not show its log, and is refused with those settings.

**Test.** `test/replicas.TestRules`, "what may be acknowledged outlasts a crash". `sink.TestOnlyAFlushThatWasSyncedIsAcknowledged`.
