# In Kafka, the next table of a name replaced the rows that an archive had kept

**Found by** the conformance suite, once it played [the same bug of Redis and OpenSearch](rotated-table-overwrites-kept-rows.md) on every sink. `5f0f7990` has it too.

**How it showed.** After `RENAME TABLE log TO log_2026; CREATE TABLE log LIKE log_2026`, a new row had the name and the key of a deleted one. A reader who kept a copy replaced that row, and compaction removed its record.

**Cause.** A rename left an archive's records under the former name, and its rescan brought only live rows to the new one.

**Fix.** Before another table takes such a name, the sink deletes each of its rows and inserts it under `NAME_archived_ID`, in one transaction. With Avro it registers the topic's schemas again under that name. A later `DROP` or `TRUNCATE` that counts reaches the rows in either place.
Readers of DDL messages rename their own table, so there only compaction mattered. The name's later keys get a mark.

| Weighed, and not built | Why not |
|---|---|
| Move the rows with their table, as Redis does | Each must land in the partition of its key's later changes. That takes the row's values, and so a decoder for each protocol. Nothing is written to a name aside, so any partition will do |
| Only mark the keys, for all readers | Flink and Connect find a row by its table and its columns |
| Move the rows for readers of DDL messages too | A kept record may have columns that their table has since lost or renamed |
| Copy, and delete nothing | The new table would seem to have the former one's rows |

An independent model-run test found two faults in the first version. A name that had once had another key no longer recorded its table, and so was never set aside again. And after a replay, the messages could set two tables aside under one name, which stopped their readers. `kafka.TestANameThatHasHadAnotherKeyIsStillSetAside` and the case `keyless_archive` show those.

**Cost.** The topic is read twice, and the sink delivers nothing meanwhile. The rows that were live are both aside and under their table's new name. gh-ost and pt-online-schema-change move nothing.

**Test.** The chapter "rotations" of `tables.TestEverySinkConforms`, with each kind of call failing. `kafka.TestRowsThatAreSetAsideAreWrittenAsThoseOfTheirNewName` in every protocol, and the case `rotated_archive` of `tables.TestAReaderWhoRunsTheMessagesHasTheSourcesRows`.
