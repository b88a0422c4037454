# Iceberg's tag trailed a table that was idle, or only had inserts

**Found by** an independent model-run test of the Iceberg sink.

**How it showed.** A table with random keys had 100 of its 300 rows under the tag for five minutes. The manual said that the tag was current.

**Cause.** Without previous values an insert looks like an update, so each key below the highest gets an equality delete.

**Fix.** A flush that finds a table idle has it compacted, unless that would take over a twentieth of the time. **Under steady inserts of random keys the tag still trails,** and the manual now says so. To know better, each flush would have to read the table's keys.

**Cost.** A table that is written now and then gets about twice the commits.

**Test.** `iceberg.TestTheTagFollowsATableThatFallsIdle`.
