# An Iceberg table outlasted its source if the sink's states were deleted

**Found by** reading, and then by the test below.

**How it showed** The operator deleted the states, as the error for a damaged one advises. A table that was dropped or removed meanwhile stayed in the catalog, with its rows.

**Cause** Only the states said which tables were the subscription's. A table's property names the place, where a predecessor may have left tables too.

**Fix** Each snapshot names its subscription. A sink that finds its states gone lists its place, and takes back the tables whose current snapshot is its own.

**Cost** A table that has had no snapshot since release `5f0f7990` names none, and stays.

**Test** `TestATableThatGoesWhileTheStatesAreDeletedGoesUnlessItIsAPredecessors`.
