# Restoring one replica made another swap its tables twice

**Found by** an independent model-run test of the replicas. The stop at a younger table was a lead of a model's.

**How it showed.** Two replicas shared a MySQL. One was restored with `fairfeed`, as the manual said. The other repeated a `RENAME` that swapped two tables, and kept the wrong rows under a watermark. A dump that was loaded over a replica also stopped its sink at any table that had been created since.

**Cause.** The sink took its stored progress to describe the tables. A restore can put back the one and not the other.

**Fix.** Progress that is behind the acknowledged position counts as restored. The sink then takes the tables to be ahead by up to a minute past that position, and shows no watermark until its stream is there.
Meanwhile it checks the columns of a table before it renames that or one of them, and afterwards has it rescanned. A table that nobody owns, under a name that the sink had already used, is moved into `fairfeed`. A DDL that cannot be repeated stops the sink, with a remedy.

Reasoned about, and not built: a mark in each table's comment, or a table of marks in each database, would show in readers' schemas. The server's own id of a table changes at any rebuild, and needs a privilege in MySQL. Dropping a leftover could destroy a table that a user has since made under its name.

A backup that is newer than the last acknowledgement took [another fix](restore-past-acknowledgement-goes-unseen.md). The sink cannot help that a restored watermark shows beside unrestored tables until it next runs.

**Cost.** A replica that was restored whole also has no watermark until it has caught up, and also rescans the tables that were renamed since.

**Test.** `TestRules`, the group "restores".
