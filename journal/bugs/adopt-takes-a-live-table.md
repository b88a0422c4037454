# `adopt=true` took a running subscription's table, as an error advised

**Found by** a model-run trial of two teams that share a database.

**How it shows.** One subscription keeps 100 orders. A second wants 10 of them in the same database, stops, and follows its error's first advice. Its snapshot sweeps the other 90, and the first subscription stops.

**Cause.** The sink knew the owner's name and id, and did not ask whether it still existed.

**Fix.** A replica or a table of raw keys refuses while the owner is in the catalog with a sink, paused or not. It also refuses an owner that this cluster has never known and that has a session at the server. A paused subscription of another cluster cannot be told from a deleted one.
Comparing URIs, to free the tables of a sink that has moved away, would have been a guess: one server has many addresses.

Several errors advised dropping, truncating or adopting a table, and those that advised `--remove-table` did not say that the sink then drops it. They now advise renaming the table, or choosing another.

**Tests.** `TestRules`, "a living subscription's table is not adopted" and "a table whose remedy is to leave it out keeps its rows". `TestReplicas`, "a table has one owner". `TestAnAdoptedTablesRowsAreStale`.
