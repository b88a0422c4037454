# Rows with no key that came again were doubled at readers of DDL messages

**Found by** the test of [the fix that caused its first case](wider-columns-leave-readers-nulls.md). An independent model-run test of the sinks found the case of `REORGANIZE PARTITION`.

**How it showed.** With `ddl=true&readers=events`, wider `--columns` or a rescan gave a MySQL that ran the messages each row of a table with no key twice. In an archive, so did a rename or a reorganization. Without messages, an archive had reorganized rows under their old and new ids.

**Cause.** Such readers get no deletes before a reload, and have no key by which to replace a row. The first try sent a `TRUNCATE` only for a table whose columns differed in the list. But new rules take effect at a later step of the stream, and the list has only the debt.

**Fix.** A list that owes all the rows of a table with no key sends a `TRUNCATE`, once in each epoch. An archive's messages rename the table aside instead, at a DDL too, which then scans all of it. Without messages, the rows of the ids that went are [set aside](rotated-table-overwrites-kept-records.md).

**Test.** The cases `widened_keyless`, `keyless_archive` and `reorganized_archive` of `tables.TestAReaderWhoRunsTheMessagesHasTheSourcesRows`, and `kafka.TestAnArchiveSetsAsideTheRowsWithNoKeyThatGetOtherIDs`.
