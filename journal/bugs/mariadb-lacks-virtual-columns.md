# A MariaDB replica lacks some virtual columns

**Found by** an independent model-run review of the promises. `f4bab5e9` promised MariaDB the source's generated columns.

**How it shows.** A query for such a column fails, and its indexes are missing. An upgrade drops it. No value is wrong.

**Cause.** It is the cost of [the fix for wrong values](mariadb-computes-other-values.md). The store has no values for a virtual column, and MariaDB computes about a sixth of the expressions that were compared in its own way. That page has what was tried.

**Fix.** The column is still missing, but no longer in silence: the subscription is `incomplete`, and its status names the column and two remedies. PostgreSQL is promised no virtual column, and reports none.

**Test.** `test/replicas.TestRules`, "a replica that lacks a virtual column is incomplete".
