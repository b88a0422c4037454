# A replica misses a `DELETE` during which the source replaces both ends of the table

It is what [the second fix for samples](emptying-slips-past-samples.md) has left.

**Found by** the model that wrote that fix.

**How it shows.** Somebody's `DELETE FROM t` runs at a PostgreSQL replica, and has yet to reach either sample. The source inserts a new first and a new last row, and then deletes both samples. The delete ends, and the table has 2 rows of 3 under a watermark. It never was empty. `verify` finds it.
By the code, the same can happen at any server if the delete waits for a commit of several parts which deletes both samples, and if other parts delete their heirs.

**Cause.** A sample shows a delete only if it is older than that statement, and the sink cannot tell the age of a row.

**What was built.** The sink now picks an heir as it deletes a sample, before it writes new rows. That mended the cases in which the new rows come in the same commit. It fails here, since they came in an earlier one, and are the heirs.

Reasoned about, and not built: an heir next to its sample only moves the gap. Waiting for the table's other writers would stall a sink whose readers keep columns of their own up to date. A trigger would see every delete, but MySQL's needs `SUPER` and runs for each row.

**Fix.** In PostgreSQL each table has a trigger for statements, which adds a part with no watermark to `fairfeed.parts` in the delete's own transaction. The view needed no change, and no new table needed grants. Updating the sink's own row would have stalled the sink for as long as the delete stayed open.
The function lies in the table's schema. In `fairfeed` it would keep `pg_restore --clean` from dropping that schema whenever the source had made a database since the dump.
MySQL has no such triggers, and no sample proves anything of other rows. There [the audit](../audit.md) bounds how long any write by others goes unseen.

**Tests.** `TestRules`, "a slow delete during which the source replaces both ends", "any user's delete of any row takes the watermark away at once", and the group "audit".
