# A `consume` that is killed in mid-write leaves a torn line in its file

**Found by** reading, while fixing [the truncation of other writers' rows](consume-truncates-other-writers-rows.md).

**How it showed.** After SIGKILL or a power loss during a write, the file ends with a piece of a line. The next run ends that line, and prints its row again, whole. With one writer no row is lost, but `jq` stops at the piece, and in the text format it can read as a row with a shortened key or value.
The same follows a full disk, if the file system has no room to overwrite the piece.

If several processes share the file, another's acknowledged row can be glued to the piece, and is then skipped with it. An independent model-run test of the fixes showed that twice in 89 rounds of kills, and on `9d9df55` too.
A write looks at the file's end first, and the killed one can begin in between. Left to try: after an append, look at the byte before it, and write the first line again if that is no line's end. That case has no test.

**Cause.** The process that wrote the piece is gone, and the next cannot know that the piece is not some other writer's.

**Open.** Cutting the piece off was tried, and lost acknowledged rows. Delete an unfinished last line before the next run, or use `--json` and skip what does not parse: `jq -R 'fromjson?'`.

**Test.** `printer.TestAKillInMidWriteLeavesOnlyWholeLines`, which is expected to fail.
