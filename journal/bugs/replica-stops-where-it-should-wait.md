# A lost privilege or a full disk stopped a replica

**Found by** an independent model-run reading of the replicas' code.

**How it showed.** After a `REVOKE`, the sink said that the table was gone, and asked for a snapshot. The full disk was not tried on a server.

**Cause.** A table that the user may not see is not listed. Some of MySQL's errors for a full disk or a killed session counted as refusals.

**Fix.** The sink asks for the table itself, and goes by the error. Those errors now pass.

**Cost.** None.

**Test.** `test/replicas.TestRules`, "a table that the user may not see is waited for". `mysql.TestAFullDiskOrAKilledSessionIsNoRefusal`.
