# After a restore and a seek, a replica keeps a table that the source has dropped

**Found by** an independent model-run test of the sinks. It is what [the fix for younger tables](restore-and-seek-leave-younger-table.md) has left.

**How it shows.** The source makes a table after a replica's backup, and drops it again. The dump is loaded over the replica, and the subscription is sought past both. The table stays, under a watermark. Every table that the source has is right.

**Cause.** The restore takes the table out of `fairfeed.owned_tables`, and the seek goes past all that the stream says of it. Nothing then tells it from a user's own.

**What was tried.** Each name that the sink gave a table got an empty view in `fairfeed` as its trace, which a dump leaves as it leaves the table. That fixed this case at all three servers. An independent model-run test of it then found two worse faults, so it was undone:

- `pg_restore --clean --single-transaction` restored nothing once the source had dropped and created a table, since a view that the dump lacked kept it from dropping the schema.
- A MySQL sink with the manual's account stalled for good at a `DROP TABLE`, if root had become the view's definer.

**Fix.** The sink ends each table's comment with a mark, which is no object of its own and has no definer. A marked table that nobody owns is moved to `fairfeed.leftover_…` before the next watermark. The mark has the subscription's id and a digest of the name, since `CREATE TABLE … LIKE` copies a comment and a rename keeps it.
In MySQL a new table has it from its `CREATE`: with a second DDL, 150 tables took 21 s against the previous release's 8 s, in one run each on an overloaded machine. Any other marking follows a commit and gives up on a lock, so an upgrade waits for no reader. A table that the sink's user may not comment on stays unmarked, and so does one that the previous release made and a restore has already disowned.

**Tests.** `TestRules`, "one that the source has dropped by then goes too", and "a user's copy of a table stays, and so does one that the user has renamed".
