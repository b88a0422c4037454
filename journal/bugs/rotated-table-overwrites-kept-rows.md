# In Redis and OpenSearch, the next table of a name overwrote an archive's kept rows

**Found by** an independent model-run test of the archives. `5f0f7990` has it too.

**How it showed.** After `RENAME TABLE log TO log_2026; CREATE TABLE log LIKE log_2026`, a new row replaced the deleted one that had its key. The live rows stayed under both names, and a `DROP` of `log_2026` left those under `log`.

**Cause.** A rename left an archive's rows at their old address, and its rescan brought only live rows to the new one.

**Fix.** [A place's rows move with their table](../archive-notes.md#redis-and-opensearch), as a replica's do. Those that are in the way are set aside.

**Cost.** The sink's other tables wait while the rows move.

**Test.** The chapter "rotations" of `tables.TestEverySinkConforms`, which fails each kind of call in the middle, and `redis.TestAMovedRowGetsTheKeyThatItsTableGivesIt`.
