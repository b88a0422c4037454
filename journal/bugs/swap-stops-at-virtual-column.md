# A swap stopped at a row that a virtual column could not compute

**Found by** an independent model-run test of the replicas.

**How it showed.** MySQL refused the copy with error 1366, though it held the row already.

**Cause.** The copy was strict, where other writes are lenient with such rows.

**Fix.** It is lenient. Its columns have the same types on both sides, so no stored value can change.

**Test.** `test/replicas.TestRules`, "the copy takes a row that a virtual column cannot compute".
