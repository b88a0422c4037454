# A `TRUNCATE` after a swap deleted the other table's kept row at readers of DDL messages

**Found by** an independent model-run test of the sinks.

**How it showed.** Two tables of an archive in one topic swapped names, and one was truncated. A reader who ran the messages lost a kept row of the other.

**Cause.** The purge read from before the rename, and wrote deletes under the table's former name, which was the other's by then.

**Fix.** A table inherits the offsets of its earlier records only while it keeps its name. The `TRUNCATE` message takes the others.

A later independent test found the same with columns: a kept row's delete had one that had since been renamed, and stopped such readers. Those rows now go by the message alone too.

**Test.** The cases `truncated_archive` and `rotated_archive` of `tables.TestAReaderWhoRunsTheMessagesHasTheSourcesRows`.
