# A frozen puller's `verify` held up a replica and its readers

**Found by** an independent model-run test of the operator's tools.

**How it showed.** 75 s after the puller froze, the sink's DDL still waited for a lock, and readers hung behind it.

**Cause.** Nothing ended the comparison's transaction, since the sinks' sessions switch off the servers' time limits. And a DDL that waits for a table's lock makes all later readers wait, even behind a healthy comparison.

**Fix.** The comparison's session has [limits of 20 s](../verify.md#decisions), within which a live process keeps it. That holds for tables of raw keys too. The sink waits for comparisons by a named lock, before it asks for any table's.
Each comparison's session also has a name of its own, and rows that arrive count as progress. By reading, PostgreSQL's watch could otherwise take a long scan for a stuck connection.

**Cost.** A query each second of a comparison, and one before each DDL. A schema change may wait 20 s for a frozen process, and one that thaws later than that may have to verify again.

**Test.** `test/replicas.TestRules`, "frozen comparisons" and "no reader queues behind a schema change that waits for a comparison". No test has such a long scan.
