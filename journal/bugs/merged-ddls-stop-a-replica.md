# DDLs that a replica took as one stopped it

**Found by** an independent model-run test of the replicas, as a lead.

**How it showed.** A table that was prepared for its `CREATE` "lacks the column" that came in the same window. A takeover "needs its rows again" after a column was dropped and added.

**Cause.** The sink saw only the last definition.

**Fix.** It remembers a new table's first definition, and the columns that DDLs have dropped, until it has applied them.

**Test.** `test/replicas.TestRules`, "a table that was prepared for its CREATE gets a column of the same window", and "a takeover passes a column that is dropped and added again".
