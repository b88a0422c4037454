# A topic's readers keep earlier rows that neither it nor the store shows

**Open.** It is what [the fix for topics with no snapshot](unsnapshotted-topic-keeps-truncated-rows.md) has left.

**Found by** the model that wrote that fix, and reproduced by an independent model-run review. An independent model-run test of the sink found the cases of successors, imports and moves.

**How it shows.** Readers have their copy from before the topic, as after TiCDC. A `TRUNCATE`, a drop or a seek with a snapshot then leaves some of those rows, with no error:

| Which rows | Why the sink cannot delete them |
|---|---|
| Those whose delete an earlier seek skipped | The store no longer has them |
| Those that a `--where` with `--changes-only` left out | Their deletes would let withheld keys out |
| Those that went in history which is gone, unless the topic has another program's records | The store no longer has them |
| Those that went between a subscription's delete and its successor's snapshot | It reads the store as of the successor's start |
| Those that went before a seek, if an export and import follow before the sink has run | An export lacks the position that the seek left |
| Those of a paused sink that is moved with `--changes-only`, and then sought with a snapshot | It marks only tables that it does not scan. No test shows this case |
| Those whose key `--columns` has come to withhold, with the same exception | Their deletes [would let it out](inherited-deletes-send-withheld-values.md) |
| In a table with no key, those whose values new rules withhold, for readers who find rows by values | Their deletes have the record's key, but not those values. No test shows this case |
| Those with a key that the format cannot write, when only some partitions go, unless the topic has another program's records | Their deletes [could take other rows](inherited-bad-key-stops-topic.md). No test shows this case |
| Raw keys in Debezium without `watermarks=true` | They are not read from the store, and a clear has no notice |

In each end-to-end case, a truncated table of 30 rows kept 21.

**Cause.** These formats can only delete a row by its key, and the sink does not know what its readers had.

**No fix was built.** A stop would also hit readers who began with the topic, whose copies are right, at a step that the manual prescribes.
The sink could list the inherited keys in its register when it begins. That takes a scan and a record for each row, as the snapshot that was declined does. Raw keys could be read from the store as tables are.
Left to try for a successor: read as of the timestamp in its predecessor's entry, or stop as for lost history. An export could carry the position that a seek has left.

**Expected failures.** `tables.TestATruncationDeletesInheritedRowsThatTheStoreNoLongerShows`, `kafka.TestInheritedRowsWhoseHistoryIsGoneDoNotStayInSilence`, `TestInheritedRowsWhoseKeyIsWithheldDoNotStayInSilence` and `TestAClearReachesDebeziumsKeysFromBeforeTheTopic`.
