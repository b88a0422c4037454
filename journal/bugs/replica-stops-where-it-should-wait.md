# A lost privilege or a killed session stopped a replica

**Found by** an independent model-run reading of the replicas' code.

**How it showed.** After a `REVOKE`, the sink said that the table was gone, and asked for a snapshot.

**Cause.** A table that the user may not see is not listed. One of MySQL's errors for a killed session counted as a refusal.

**Fix.** The sink asks for the table itself, and goes by the error. A killed session is retried.

**Cost.** None.

**Test.** `test/replicas.TestRules`, "a table that the user may not see is waited for". `mysql.TestAFullDiskOrAKilledSessionIsNoRefusal`.
