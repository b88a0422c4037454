# A table's constraints made its sink retry for ever

**Found by** independent model-run tests, after other tools' bug reports.

**How it showed.** With a deferrable primary key, the snapshot loaded and no change did. Two rows in different parts that swapped a unique value held up both parts.
By reading, so did any deferred constraint that stayed broken, a trigger with an error code of its own, and a foreign key in the way of a clear.

**Cause.** PostgreSQL allows no upsert on a deferrable key, but says so only when there is a row. Each part's commit was valid only after the other's. And only errors that named a statement, with a few codes, were traced to a row.

**Fix.** Such a key is refused. Any other constraint [delays or refuses a row, or stops the sink](../sql-constraints.md).

**Test.** `test/postgres/constraints_test.go`.
