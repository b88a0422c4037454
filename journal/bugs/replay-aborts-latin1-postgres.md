# A replay stalled a PostgreSQL replica in a single-byte encoding

**Found by** an independent model-run test of the replicas' fixes. No release had it.

**How it showed.** After a seek back over a skipped row, whose unique text the database could not hold, every attempt failed with "current transaction is aborted".

**Cause.** [The lookup of rivals](colliding-replay-crawls.md) ignored a refusal, which in PostgreSQL ends the transaction.

**Fix.** The lookup has a savepoint.

**Cost.** Two more round trips for each 100 rows of a replay that collides.

**Test.** `test/replicas.TestRules`, "a replay passes over a unique text that the database cannot hold".
