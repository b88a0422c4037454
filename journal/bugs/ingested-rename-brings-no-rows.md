# A table that a restore renamed into the rules came without its rows

**Found by** a model's reading, as a table that one follower of the definitions might miss after another. A test with whole processes then showed it.

**How it showed.** A restore ingested another name for a table that had rows, while a consumer was away and the pullers restarted. The consumer's copy never got those rows.

**Cause.** An ingested definition looks old, so a follower that loads afterwards sees no DDL. The restore's end scanned only the tables that it might have filled, and this one was proved to have had its rows before.
A new table is not missed so, by reading: its rows count as filled, and that puts it in the last commit of the restore, whichever follower makes that.

**Fix.** At a restore's end, a follower reads the definitions as of its start and as of its end. Rows that were spared a scan get one if they have come under another name.

That missed a rename that was dated before the restore began, and any if the store had collected that time. Tests showed both.
So each witness now has a checksum of its table's name, read before the restore began, and the restore's record keeps it. The end is compared with that too.
The comparison with the start stays, for a restore that undoes a rename of the last half minute, and for records of earlier releases. Scanning every table once the start is collected was rejected, since every long restore would do so.

**That left** a table that a DDL renames during the restore, and that the restore then renames back. All three names agree.

**Second fix.** A table is spared only if it has had one name throughout. The puller that ends the record reads every version of the definitions since the restore began, from the store, whose history has the ingested ones too.
It stores the result among the record's filled ids, so the followers no longer compare anything. A dropped and restored table counts too, as does a renamed database, which the checksums had missed.
If that history is gone, nothing is spared. To keep that rare, the pullers hold GC at the start of a running restore.

| Rejected | Why |
|---|---|
| Hashes of the table ids in each position | Acknowledged positions, exports and every sink's stored position would need them, and each seek and change of rules would have to compute them anew |
| Noting each DDL in the record as it passes | A follower would have to write before it tells a stream, and would race with the record's end. It also sees no ingested rename |
| Reading the versions from the puller's log | It lacks ingested ones |

Two ingests that are both dated before the restore began, and that undo each other, leave no trace. They are [writes that no feed carries](writes-that-no-feed-carries.md).

**Cost.** Three reads of the definitions at each restore's end, and one with each look at the tables. GC waits for a running restore.
A table that an ordinary DDL renames or exchanges during a restore, or since the last look before it, is scanned again at its end. So are the tables with rows beyond the first 100,000. A restore's record grows by about 5 bytes a table.

**Tests.** `tables.TestATableThatARestoreRenamesIntoTheRulesComesWithItsRows`, `TestARestoresRenameIsSeenThoughItIsDatedEarlier`, `TestARestoresRenameIsSeenThoughItsStartIsCollected` and `TestARestoresRenameIsSeenThoughItUndoesOneOfItsOwnTime`.
`imports.TestARestoreSparesOnlyTheTablesThatHadOneNameThroughout` checks 2,000 random histories against every name that a stream could have seen.
