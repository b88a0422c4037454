# A reload could make the sink acknowledge commits that a crash lost

**Found by** an independent model-run test of the file and PostgreSQL sinks.

**How it showed.** `synchronous_commit` was turned off under a connected sink. After a crash the table lacked an acknowledged row.

**Cause.** The sink set it for its session only if it was off at the time, and a session that has not set it follows a reload.

**Fix.** It is always set: to the value that it has, or to `on`. So a stricter value that is configured later also waits for the next connection.

**Test.** `test/postgres.TestACommitSurvivesACrashOfAServerThatHasStoppedWaitingForItsLog`.
