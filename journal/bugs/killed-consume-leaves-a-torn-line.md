# A `consume` that is killed in mid-write leaves a torn line in its file

**Found by** reading, while fixing [the truncation of other writers' rows](consume-truncates-other-writers-rows.md).

**How it showed.** After SIGKILL or a power loss during a write, the file ends with a piece of a line. The next run ends that line, and prints its row again, whole. With one writer no row is lost, but `jq` stops at the piece, and in the text format it can read as a row with a shortened key or value.
The same follows a full disk, if the file system has no room to overwrite the piece.

If several processes share the file, another's acknowledged row can be glued to the piece, and is then skipped with it. An independent model-run test of the fixes showed that twice in 89 rounds of kills, and on `9d9df55` too.
A write looks at the file's end first, and the killed one can begin in between.

**Cause.** The process that wrote the piece is gone. The next looked only before it wrote, when a piece may still be growing, so it dared not touch one. Cutting the piece off had been tried, and lost acknowledged rows.

**Fix.** Appends to a file take turns, so whatever lies before one's own append is final. After a write, unless the file grew by exactly that much from a line's end, `consume` finds its lines and looks at what precedes them.
If that is a torn line of `consume`'s own format, it is overwritten with spaces, before anything is acknowledged. If that fails, so does the write.

JSON is torn if it does not parse. Text cannot show that its last field is short, and an editor may have dropped only the newline of an acknowledged row. So text counts as torn only if it ends at a multiple of 4 KiB, where a kill or a power loss ends a file. Anything else is kept, and gets a newline.

My first version wrote a newline, searched for it and blanked what came before. It could have found another writer's newline, and wiped a whole row that happened to end at a block's end.
My second wrote no newline, and an independent model-run test saw `tail -f` glue the next row to the piece. The newline now goes in the same write as the rows, so it is found with them.

**Test.** `printer.TestAKillInMidWriteLeavesOnlyWholeLines`, also for a piece that lands between the look and the write.
