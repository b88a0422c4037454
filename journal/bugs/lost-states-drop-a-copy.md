# After its states were deleted, an Iceberg sink dropped the operator's copies of its tables

**Found by** an independent model-run test of [the fix that caused it](iceberg-table-outlasts-deleted-states.md). No release had it.

**How it showed** The operator paused the sink, copied a namespace's folder to another beside it, and deleted the states. The sink then dropped the copy, with its files.

**Cause** The sink took back each table that had its place's property and its subscription's name, and a copy has both.

**Fix** A table is the sink's only if its metadata also gives that table's own folder as its location.

**Test** `TestATableThatGoesWhileTheStatesAreDeletedGoesUnlessItIsAPredecessors` now makes such a copy.
