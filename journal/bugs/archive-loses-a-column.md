# An archive's kept rows lost a column that was converted or withheld

**Found by** an independent model-run test of the replicas.

**How it showed.** After `CHANGE total amount DECIMAL`, or `--columns '!total'`, the replica dropped the column. Kept rows then had 0 in its successor.

**Cause.** Rows were taken to fit any definition of the same table.

**Fix.** Only a `DROP COLUMN` that the stream has brought drops a column. Otherwise the rows are set aside. A column that comes with a reload is NULL in kept rows.

**Cost.** The table is loaded again.

**Test.** `test/replicas.TestRules`, "only a DROP COLUMN takes values away", and "a column that is converted under another name is set aside, with the reader's own".
