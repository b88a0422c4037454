# After a full disk, `consume --ack` glued its next row to a torn line

**Found by** an independent model-run test of the clients.

**How it showed.** A run met a full disk in mid-line, and failed. The next appended its first row to that line, and acknowledged it. `jq` stopped there; in the text format the line would parse, with a wrong value.

**Cause.** A short write was left in place, and nothing looked at how the file ends.

**Fix.** After a write to a regular file fails, its piece of a line is overwritten with spaces. Before each write, a last line that nobody finishes is ended with a newline. A file that may be written but not read is not mended.

The first fix cut a torn line off, under a lock. That [lost other writers' rows](consume-truncates-other-writers-rows.md), and [could hang](consume-hangs-under-flock.md).

**Test.** `printer.TestNoLineIsGluedToATornOne` and `test.TestAFullDiskLeavesOnlyWholeLines`.
