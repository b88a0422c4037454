# One transaction that merged two parents stopped a replica in PostgreSQL

**Found by** an independent model-run test of [the previous fix](plain-foreign-key-stops-postgres.md), which had caused it.

**How it showed.** A transaction gave an order's items to another order, and deleted the first. A user who may not switch foreign keys off got 23503 at every try.

**Cause.** A window sent every related table's deletes before any other row, and no division goes below one commit.

**Fix.** Related tables have their deletes last, children first. Only a table whose new rows could collide with its deleted ones, and those that refer to it, still have them first.

**Cost.** Such a transaction still needs the grant if it also writes to a parent whose key is no integer, or that has another unique index.

**Test.** `test/replicas.TestRules`, "foreign keys that stay on get an order that they allow".
