# A replay deleted a row for a value that the sink had made up

**Found by** an independent model-run test of the replicas.

**How it showed.** A seek went back over the drop of a column that had been in a unique index. A row that the replay never touched was lost, under a watermark.

**Cause.** Undoing the DDL filled the column with zeros. A replayed row then collided with one of those, which was deleted in the belief that it would come again.

**Fix.** The replayed row [waits](../replica-rules.md#who-gives-way), and its own later delete ends the wait.

**Cost.** A replay is slower for each row that collides.

**Test.** `test/replicas.TestRules`, "no row gives way to a value that a seek has made up". `test/replicas.TestRules`, "no row gives way to an added index in a replay".
