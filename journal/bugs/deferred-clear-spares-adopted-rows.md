# A table that was added while a DDL was stuck kept its old rows

**Found by** an independent model-run test of the replicas.

**How it showed.** After the resume, an old row stood beside the source's, under a watermark.

**Cause.** While the tables may be ahead of the stream, a flush leaves them alone. It still used up the clear, though the table was not yet the sink's.

**Fix.** A flush leaves the tables alone only if the next owner would learn everything again. A clear or a new table is therefore carried out first.

**Cost.** A DDL that was done just before a crash may be undone and done again.

**Test.** `test/replicas.TestRules`, "a table that is added while a DDL is stuck loses its old rows".
