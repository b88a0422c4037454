# A replayed backfill stopped a replica

**Found by** an independent model-run test of the replicas' fixes. No release had it.

**How it showed.** A seek went back over `ADD COLUMN`, a backfill and `NOT NULL`, after which a unique value had moved. The replay stopped, because the column had NULLs.

**Cause.** To save statements, up to 64 rows waited together if one had a rival. Their former versions stayed in the table, and the DDL met them.

**Fix.** Only a row that has a rival waits, and its former version goes. Deleting those of the whole group would have reset the user's own columns in rows that had no rival.

**Cost.** One or two milliseconds for each row that collides in a replay.

**Test.** `test/replicas.TestRules`, "a row that waits hinders no DDL, and spares its neighbours".
