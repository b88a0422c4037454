# `adopt=true` took an archive's kept table, and another store's paused one

**Found by** a model that read the adoption while it fixed the archives.

**How it showed.** By reading, and then in a test: the snapshot deleted the rows.

**Cause.** A table with no physical ids counted as emptied, though an archive's has rows. An owner of another store is in no ledger that this cluster can read, and counted as gone unless it was writing.

**Fix.** Only an empty table is free. The progress has the store's id and the skips, and a sink with another store or fewer skips is refused, with a remedy.

**Test.** `test/replicas.TestRules`, "no mirror adopts its tables, and nobody one that it has kept", and "another store's subscription may be paused".
