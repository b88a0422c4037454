# Leaving a table out failed at the view that had made it necessary

**Found by** an independent model-run trial as a new user.

**How it showed.** A view stopped a DDL in PostgreSQL. After `--remove-table` it stopped the `DROP TABLE`, with the same remedy, which also lacked the table's name.

**Cause.** A table that was left out had to be dropped.

**Fix.** If the server refuses that, the table is emptied, and stays the sink's until it can be dropped or is needed again. The remedy names the table.

**Cost.** The view then shows no rows.

**Test.** `test/replicas.TestRules`, "a table under a view can be left out, and brought back".
