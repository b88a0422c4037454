# A table that a restore renamed into the rules came without its rows

**Found by** a model's reading, as a table that one follower of the definitions might miss after another. A test with whole processes then showed it.

**How it showed.** A restore ingested another name for a table that had rows, while a consumer was away and the pullers restarted. The consumer's copy never got those rows.

**Cause.** An ingested definition looks old, so a follower that loads afterwards sees no DDL. The restore's end scanned only the tables that it might have filled, and this one was proved to have had its rows before.
A new table is not missed so, by reading: its rows count as filled, and that puts it in the last commit of the restore, whichever follower makes that.

**Fix.** At a restore's end, a follower reads the definitions as of its start and as of its end. Rows that were spared a scan get one if they have come under another name.

**Open** for a rename that is dated before the restore began, or any if the store has collected that time. Scanning every table in the second case would do so after each long restore. Names that are noted beside the witnesses would close both, and were not tried.

**Cost.** Two more reads of the definitions by each puller, for each restore. A table that an ordinary DDL renames or exchanges during a restore is scanned again at its end.

**Test.** `tables.TestATableThatARestoreRenamesIntoTheRulesComesWithItsRows`. The two `TestARestoresRenameIsSeenThough…` are expected to fail.
