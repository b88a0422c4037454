# A renamed table came back from a dump without its key

**Found by** an independent model-run test of the replicas' fixes.

**How it showed.** The source renamed a table after a PostgreSQL replica's backup. `pg_dump --clean --if-exists` was loaded with `psql`, which said that the primary key's index already existed. The sink then stopped with 42P10, and needed a snapshot.

**Cause.** An index keeps its name when its table is renamed, and such names are unique in a schema. The dump drops a primary key by way of its table's former name, so the renamed table kept it. Nothing built it for the restored one.

**Fix.** After a restore, and before any row, a table that has no primary key gets it if another table's index has that name. That index is renamed first. It cannot wait for the repeated rename, since earlier changes need the key too.

**Test.** `TestRules`, the group "restores": "a table gets the key whose name its renamed self has kept".
