# With `schemas=true`, an heir with no snapshot leaves some predecessors' rows under their old keys

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** Two sinks in one compacted topic were replaced by one with `--start`. Once its tombstones had been compacted away, a new reader had 10 rows that the store had deleted.

**Cause.** A record's key holds the name of its schema, and a sink writes one name. Only a clear deletes the rows of the others, and a sink with no snapshot has none. By reading, keys that are added with `--changes-only` fare the same.

**Fixed for a sink that is new to the topic.** If it takes no snapshot, it reads the whole topic, and stops at rows of its keys under a second name. That costs the reading, and a needless stop if those rows were deleted but not yet compacted away. `kafka.TestAnHeirWithNoSnapshotStopsAtRowsUnderTwoNames` shows it.

**Open for keys that are added later,** for which nothing has been built yet. Each way first needs every name that has live rows of the sink's keys, which takes a sweep of the whole topic, at each such change.

| Then | Drawback |
|---|---|
| Stop, and ask for a snapshot | Loses nothing, and is the smallest |
| Store a name for each range of keys | Right for every reader. The ranges of a deleted subscription are not known, and those of two may interleave |
| Write each such row again under the sink's name, and delete the old one | Needs a second pass for the values. The two records lie in different partitions, so readers need versions |

**Test.** `kafka.TestKeysAddedWithNoSnapshotLoseAPredecessorsRowsWithSchemas`, which is expected to fail.
