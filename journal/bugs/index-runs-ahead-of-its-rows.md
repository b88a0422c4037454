# An index over an expression was built before the update that made it possible

**Found by** an independent model-run test of the replicas.

**How it showed.** After a pause, MySQL refused a multi-valued index with error 3903, on a row that the source had mended first.

**Cause.** Every index that is not unique ran ahead of its window's rows.

**Fix.** One over an expression or a virtual column constrains rows, and so waits for them.

**Test.** `test/replicas.TestRules`, "an index over a computed value waits for the rows before it".
