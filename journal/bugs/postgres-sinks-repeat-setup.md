# Replicas that met a new PostgreSQL server together each replaced its view

**Found by** a model's reading, after the same was mended for MySQL.

**How it showed.** Four sinks replaced `fairfeed.replicas` four times. That waits for its readers, and fails for a user who does not own it.

**Cause.** They took turns, but did not look again once it was theirs.

**Fix.** Both dialects share the second look.

**Cost.** None.

**Test.** `test/replicas.TestRules`, "first use".
