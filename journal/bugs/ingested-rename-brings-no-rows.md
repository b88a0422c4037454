# A table that a restore renamed into the rules came without its rows

**Found by** a model's reading, as a table that one follower of the definitions might miss after another. A test with whole processes then showed it.

**How it showed.** A restore ingested another name for a table that had rows, while a consumer was away and the pullers restarted. The consumer's copy never got those rows.

**Cause.** An ingested definition looks old, so a follower that loads afterwards sees no DDL. The restore's end scanned only the tables that it might have filled, and this one was proved to have had its rows before.
A new table is not missed so, by reading: its rows count as filled, and that puts it in the last commit of the restore, whichever follower makes that.

**Fix.** At a restore's end, a follower reads the definitions as of its start and as of its end. Rows that were spared a scan get one if they have come under another name.

That missed a rename that was dated before the restore began, and any if the store had collected that time. Tests showed both.
So each witness now has a checksum of its table's name, read before the restore began, and the restore's record keeps it. The end is compared with that too.
The comparison with the start stays, for a restore that undoes a rename of the last half minute, and for records of earlier releases. Scanning every table once the start is collected was rejected, since every long restore would do so.

**Open** for a table that a DDL renames during the restore, and that the restore then renames back. The checksums were built and run against this, and fail: all three names agree.
Only the DDLs in between show it, and a follower that has loaded since does not read those. Noting them in the record as they pass is left to try.

**Cost.** Two more reads of the definitions by each puller for each restore, and one with each look at the tables, a key at a time. Those looks then come less often where there are thousands of tables.
A table that an ordinary DDL renames or exchanges during a restore, or since the last look before it, is scanned again at its end. So are the tables with rows beyond the first 100,000. A restore's record grows by about 5 bytes a table.

**Tests.** `tables.TestATableThatARestoreRenamesIntoTheRulesComesWithItsRows`, `TestARestoresRenameIsSeenThoughItIsDatedEarlier`, `TestARestoresRenameIsSeenThoughItsStartIsCollected` and those in `imports/record_test.go`.
`TestARestoresRenameIsSeenThoughItUndoesOneOfItsOwnTime` is expected to fail.
