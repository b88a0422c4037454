# A schema that the registry refused was found after the rows were deleted

**Found by** an independent test of topics, dispatchers and DDL messages.

**How it showed** A seek past such a DDL gave all 30 rows a tombstone, and then stopped.

**Cause** Only a schema change asked the registry first.

**Fix** Every check that can stop the sink precedes the deletes of a list, and those of a topic of events.

**Test** `TestAListThatTheRegistryRefusesDeletesNothing` and `TestEventsThatWereHashedTwoWaysServeNoCopies`.
