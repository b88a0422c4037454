# A restore and a seek left a younger table in a replica

**Found by** an independent model-run test of the sinks.

**How it showed.** The source made a table after a replica's backup. The dump was loaded over the replica, and the subscription was sought with a snapshot. If the source still had the table, the sink stopped with "already has rows". If it had dropped it, the replica kept it for good, under a watermark.

**Cause.** The restore took the table out of `fairfeed.owned_tables`. The sink moved such a table away only as it repeated the DDL that had named it, and the seek went past that. Nor did it notice the restore, since the seek had moved the acknowledged position too.

**Fix.** Progress that is behind [the catalog's last step](restore-past-acknowledgement-goes-unseen.md) counts as restored wherever the stream begins. A table that nobody owns then makes way for one that a snapshot brings, unless the URI has `adopt=true`.
That cannot find a table which the source no longer has. So each name that the sink gives a table after its first commit has an empty view in `fairfeed` as its trace. A dump that is loaded over the replica leaves that as it leaves the table. After a restore, a table that has a trace and no owner is moved into `fairfeed`.

Reasoned about, and not built: a comment on the table's key would show in readers' schemas, and a list of names in the catalog would grow with the tables.

A dropped table still stays if `f4bab5e9` made it, or if `fairfeed` was dropped before the restore and the table's database was not.

**Cost.** One more statement for each table that is created, renamed or dropped, and a view for each name. A `pg_dump --clean` cannot drop the schema `fairfeed` while it has a younger trace, just as it cannot drop the younger table's schema.

**Test.** `TestRules`, the group "restores": "and if a seek goes past their creation", "one that the source has dropped by then goes too", and "so does a name that a table has had since".
