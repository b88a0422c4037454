# `verify --repair` stopped a replica whose wrong rows had each other's unique values

**Found by** a model-written test that swapped two such values at the replica.

**How it showed.** The first row that was sent again collided with the second, and the sink stopped. The command then waited a quarter of an hour for a watermark, without a word of that.

**Fix.** In a table with a unique index beside its key, a repair deletes the changed rows as well as the extra ones. Each goes in a transaction of its own, since in PostgreSQL the frozen one failed on any row that the sink had written meanwhile.
[That lost rows](interrupted-repair-loses-rows.md), and such a table is now reloaded.
A comparison that waits for a watermark ends with the sink's error once that has stopped.

**Tests.** Those of `test/tables/repair_test.go`.
