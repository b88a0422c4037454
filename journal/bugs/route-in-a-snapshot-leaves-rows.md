# A route during a snapshot left deleted rows under the former name

**Found by** an independent model-run check of the sinks' copies under random commands.

**How it showed.** Rows that were written just before the route stayed under the former name for good, and `verify` passed.

**Cause.** The sweep spared the rows that had gone ahead of the position. It counted on a rescan's new epoch, and none began while the table was still owed.

**Fix.** A list that voids rows of the present epoch begins another ([a list's rule](../securing-rows.md)).

**Test.** `tables.TestRedis/rerouted`.
