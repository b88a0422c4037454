# After a full disk, `consume --ack` glued its next row to a torn line

**Found by** an independent model-run test of the clients.

**How it showed.** A run met a full disk in mid-line, and failed. The next appended its first row to that line, and acknowledged it. `jq` stopped there; in the text format the line would parse, with a wrong value.

**Cause.** A short write was left in place, and nothing looked at how the file ends.

**Fix.** Before each write to a regular file, and after one that fails, a torn last line is cut off. It cannot have been acknowledged. This is done under a lock on the file, since several parts may append to one.

Writing a newline first would be simpler, but leaves a line that stops `jq` or reads as a wrong row. It is done only for a last line that is whole JSON, or that `consume` did not write. A file that may be written but not read is not mended.

**Test.** `printer.TestNoLineIsGluedToATornOne` and `test.TestAFullDiskLeavesOnlyWholeLines`.
