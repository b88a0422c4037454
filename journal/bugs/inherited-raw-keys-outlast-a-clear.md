# Raw keys from before a Debezium topic outlasted a clear

**Found by** the model that wrote [the fix for tables](unsnapshotted-topic-keeps-truncated-rows.md).

**How it showed.** A sink of raw keys was moved to a new Debezium topic with `--changes-only`. Its readers kept their earlier keys after those were removed from the subscription, and a seek with a snapshot left those that the store had lost.

**Cause.** Without `watermarks=true` a clear has no notice, and it deleted only the keys that it found in the topic.

**Fix.** If the subscription has skipped rows, the clear also has a puller read its keys from the store, as of where the copy was left. Each counts as a row from before its partition's first record. So whatever the topic says of a key wins, and a repeated clear takes nothing back.
To write those deletes first, as for tables, was weighed: with no register to say that it is done, a repeat would delete the new rows.

**Cost.** One more scan of the cleared keys, which wait in `--data-dir`. Readers who began with the topic get deletes of keys that they never had. A seek holds the former position's history until every part has acknowledged.

**What stays** is [an open bug](topics-readers-keep-unknown-rows.md).

**Tests.** `sinks.TestAClearDeletesTheKeysThatReadersHadBeforeTheirTopic` and `kafka.TestAClearReachesDebeziumsKeysFromBeforeTheTopic`.
