# An archive stopped at a definition that its kept rows did not fit

**Found by** an independent model-run test of the replicas, at a `NOT NULL`.

**How it showed.** The sink stopped for all tables, and the advised seek stopped in the same way.

**Cause.** The source checks a DDL only against the rows that it still has. [Leaving out new keys and `NOT NULL`](archive-stops-at-a-new-key.md) did not cover a narrower type or an index over an expression.

**Fix.** If the server refuses a DDL for a row, the next attempt sets the rows aside, and has the source's sent again.

**Test.** `test/replicas.TestRules`, "kept rows that the server refuses under a new type are set aside".
