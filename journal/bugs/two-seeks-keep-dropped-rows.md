# After two seeks, a copy that went by names kept a dropped table's rows

**Found by** an independent model-run test of [the fix for such copies](copy-by-name-is-wrong-after-seek.md).

**How it showed.** A consumer was away while `t` was dropped and created again. Its subscription was sought to between the two, and then to now. A copy that matched tables by name kept the dropped rows under a watermark. One that went by id was right.

**Cause.** The first seek listed no `t`, and counted on that list to drop it. Nobody read the list, and the second seek looked only from the first one's time.

**Fix.** A seek owes the ids of every table whose name its list lacks. While such a debt is unacknowledged, a later seek also owes each table that has taken a free name.
The first half serves a copy that clears by keys. One that has none can only empty a table that it is told of, and needs the second.
Storing the position that the first seek had left was rejected: nothing holds its history, so the second seek would often owe every table.

**Cost.** After a seek past a drop or a rename, a whole copy has no watermark until its stream has passed the time of the request. A second seek may scan the tables that were created in between.

A copy by name is [still wrong if it is ahead of its position](copy-by-name-resumes-behind-itself.md).

**Tests.** The last steps of `tables.TestCopiesByIDAndByNameAreRightAfterASeekAmongOtherNames`, and `TestCopiesByNameAreRightAfterRandomOperationsBehindDDLs`.
