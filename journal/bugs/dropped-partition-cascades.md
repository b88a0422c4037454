# Dropping a partition cascaded in PostgreSQL

**Found by** an independent model-run test of the replicas.

**How it showed.** With an ordinary user and a cascading foreign key at the replica, a child table lost two rows of three, under a watermark.

**Cause.** Only flushes looked for cascades. The deletes of a schema change did not.

**Fix.** Every step that deletes rows looks before it commits, and stops the sink. After the grant that the error names, the rows stay. A table that a foreign key refers to can now be truncated too.

**Cost.** One query for each such step.

**Test.** `test/replicas.TestRules`, "a partition that goes does not cascade". `test/replicas.TestRules`, "a table that a foreign key refers to is truncated alone".
