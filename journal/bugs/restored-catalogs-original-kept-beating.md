# A test of a restore left the original catalog beating

**Found by** repeating each test for 30 s on starved cores: 2 runs of 20 failed. On one shared core, 7 of 37 did.

**How it showed.** A restored catalog was refused a name that its original had created after the backup.

**Cause.** The test's original went on running, and looked at the ledger once a second. A quick run ended before that. In a slow one the product rightly saw a second cluster.

**Fix.** The 16 tests that restore a running catalog now have one that beats only when told. Their assertions are the same.
