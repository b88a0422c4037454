# A swap's copy never outlasted a balancer's idle limit

**Found by** an independent model-run test of the replicas.

**How it showed.** Each try's copy was rolled back, and the table stayed empty.

**Cause.** The copy was one silent statement, in one transaction.

**Fix.** It goes in the order of the key, in statements of about half a second. In MySQL each commits, since the table stands for no rows until the last.

**Cost.** Each row is read twice.

**Test.** `test/replicas.TestRules`, "the copy is divided, and takes each row once".
