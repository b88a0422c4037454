# After two seeks, a copy that went by names kept a dropped table's rows

**Found by** an independent model-run test of [the fix for such copies](copy-by-name-is-wrong-after-seek.md).

**How it showed.** A consumer was away while `t` was dropped and created again. Its subscription was sought to between the two, and then to now. A copy that matched tables by name kept the dropped rows under a watermark. One that went by id was right.

**Cause.** The first seek listed no `t`, and counted on that list to drop it. Nobody read the list, and the second seek looked only from the first one's time.

**Fix.** A seek owes the ids of every table whose name its list lacks. While such a debt is unacknowledged, a later seek also owes each table that has taken a free name.
The first half serves a copy that clears by keys. One that has none can only empty a table that it is told of, and needs the second.
Storing the position that the first seek had left was rejected: nothing holds its history, so the second seek would often owe every table.

**Cost.** After a seek past a drop or a rename, a whole copy has no watermark until its stream has passed the time of the request. A second seek may scan the tables that were created in between.

**Where a copy by name is still wrong.** It must resume exactly where it was. If it is ahead of that position, the list has the former names, and a swap is applied twice. The manual says to match by id, and copies that do are right in all these runs.

| It is ahead after | Traced |
|---|---|
| A read whose position was neither stored nor acknowledged | By reading. No puller can know how far it came |
| An import of a current export, for a consumer that stores no position | Seed 3, before the test left that out. The import takes the acknowledgement back |
| A change of parts, where the parts share the copy | Seed 1, before the test left that out, failed just after one. It was not traced further |

An import or a change of parts could rescan the renamed tables, as a seek does. That was not built. Every copy by id would get those rows too, and a current import promises to send none.

**Tests.** The last steps of `tables.TestCopiesByIDAndByNameAreRightAfterASeekAmongOtherNames`, and `TestCopiesByNameAreRightAfterRandomOperationsBehindDDLs`.
