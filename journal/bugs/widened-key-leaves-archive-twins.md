# A key that was spelt anew left an archive's rows twice

**Found by** an independent model-run test of the sinks.

**How it showed.** After a key went from `DATETIME` to `DATETIME(3)`, Redis had each live row twice, and a delete that was not skipped left the old one.

**Cause.** Keys were compared by their columns' ids or names, and not by how they spell a value.

**Fix.** A place's record has the form of each key column, and another form sets the rows aside. `INT` to `BIGINT` spells alike, and leaves them.

**Test.** `TestRedis/twins`.
