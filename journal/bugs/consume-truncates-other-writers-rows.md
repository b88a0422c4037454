# `consume` cut another writer's acknowledged rows out of a shared file

**Found by** an independent model-run test of the fixes to the clients. It was never released.

**How it showed.** The consumers of two parts appended to one file, and only one had been upgraded. Both exited 0, and about 2,000 of 100,000 rows were missing.

**Cause.** The first fix for [torn lines](consume-glues-rows-after-full-disk.md) truncated a last line that had no end. But a file grows page by page during one write, so a healthy writer's line looks torn for a moment.
The truncation waited for that write, and then removed all the rest of it. A lock kept out only those who took it.

**Fix.** The file is never truncated or locked.

- Before a write, a last line with no end gets a second to be finished, and then a newline.
- After a failed write, the process puts spaces over the piece of a line that it wrote itself. The next row follows them on the same line.

Truncating only one's own piece would look neater, but no call truncates on the condition that the file has not grown, so somebody's row could still go with it.

The costs: in the text format, the first row after a full disk has spaces before its time. A writer that stalls for over a second in mid-write gets an empty line after its rows. [What a kill leaves](killed-consume-leaves-a-torn-line.md) is overwritten likewise.

**Test.** `printer.TestALineThatAnotherWriterHasBegunIsLeftToIt` and `printer.TestAFailedWriteTakesBackOnlyItsOwnPieceOfALine`.
