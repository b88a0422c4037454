# A misspelt route was accepted

**Found by** comparing `--route` with the other rules for tables.

**How it showed.** The table that was meant arrived under its own name, with no message.

**Cause.** Routes were checked only for collisions.

**Fix.** A new route must match a table, by the test that other rules pass. One that the sink already has is spared, since its tables may have been dropped.

**Test.** `test/tables.TestReplicas`, "an archive sets aside the rows that no longer fit".
