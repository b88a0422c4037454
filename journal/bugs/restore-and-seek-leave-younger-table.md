# A restore and a seek left a younger table in a replica

**Found by** an independent model-run test of the sinks.

**How it showed.** The source made a table after a replica's backup. The dump was loaded over the replica, and the subscription was sought with a snapshot. If the source still had the table, the sink stopped with "already has rows". If it had dropped it, the replica kept it for good, under a watermark.

**Cause.** The restore took the table out of `fairfeed.owned_tables`. The sink moved such a table away only as it repeated the DDL that had named it, and the seek went past that. Nor did it notice the restore, since the seek had moved the acknowledged position too.

**Fix.** Progress that is behind [the catalog's last step](restore-past-acknowledgement-goes-unseen.md) counts as restored wherever the stream begins. A table that nobody owns then makes way for one that a snapshot brings, unless the URI has `adopt=true`.
That cannot find [a table which the source no longer has](restore-and-seek-leave-dropped-table.md).

**Test.** `TestRules`, the group "restores": "and if a seek goes past their creation".
