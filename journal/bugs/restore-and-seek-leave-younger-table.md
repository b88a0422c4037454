# A restore and a seek left a younger table in a replica

**Found by** an independent model-run test of the sinks.

**How it showed.** The source made a table after a replica's backup. The dump was loaded over the replica, and the subscription was sought with a snapshot. If the source still had the table, the sink stopped with "already has rows". If it had dropped it, the replica kept it for good, under a watermark.

**Cause.** The restore took the table out of `fairfeed.owned_tables`. The sink moved such a table away only as it repeated the DDL that had named it, and the seek went past that. Nor did it notice the restore, since the seek had moved the acknowledged position too.

**Fix.** Progress that is behind [the catalog's last step](restore-past-acknowledgement-goes-unseen.md) counts as restored wherever the stream begins. The watermark that came back with the dump is withdrawn.
The younger table then stopped the sink, since nothing told it from a user's own. [Its mark now does](restore-and-seek-leave-dropped-table.md).

**What was tried.** At first a table that nobody owned made way for any that a snapshot brought after a restore. That [moved users' own tables](restore-moves-prepared-table.md), so it was undone.

**Test.** `TestRules`, the group "restores": "if a seek goes past their creation, they stop the sink until they are dropped".
