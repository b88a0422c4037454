# A MariaDB replica lacks some virtual columns

**Found by** an independent model-run review of the promises. `f4bab5e9` promised MariaDB the source's generated columns.

**How it shows.** A query for such a column fails, and its indexes are missing. An upgrade drops it. No value is wrong.

**Cause.** It is the cost of [the fix for wrong values](mariadb-computes-other-values.md). The store has no values for a virtual column, and MariaDB computes about a sixth of the expressions that were compared in its own way. That page has what was tried.

**Left to try.** Rewrite more expressions into forms that agree, one at a time.

**Test.** `test/replicas.TestRules`, "MariaDB has every virtual column", is expected to fail.
