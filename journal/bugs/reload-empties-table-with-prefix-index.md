# A reload emptied a table that had a unique index over a prefix

**Found by** an independent model-run test of the replicas.

**How it showed.** After one value had moved to another row, readers saw as few as 16 of 20,000 rows.

**Cause.** The sink cannot look up a rival in such an index, so it deleted every stale row.

**Fix.** The new row [waits](../replica-rules.md#who-gives-way) for the end of the reload.

**Cost.** That row is missing until then.

**Test.** `test/replicas.TestRules`, "a reload takes only a rival of an index over a prefix".
