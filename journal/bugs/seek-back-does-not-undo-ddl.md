# A seek back does not take readers of DDL messages back over a DDL

**Found by** an independent model-run test of Kafka's DDL messages. The release before has it too.

**How it shows** Copies have `ddl=true`. After `RENAME TABLE t TO u`, the subscription seeks with a snapshot to before the rename. `u` is emptied, and the rows come for `t`, which a MySQL that runs the messages no longer has.

**Cause** `announceList` says nothing if what readers were told is ahead of the stream. That suits a repeat after a restart, but not a seek.

**What is left to try** Store the generation with what was told, and have a later one's list send the messages that undo the DDLs. That alone would be wrong: the rename then comes again under the key that it had, and readers skip it as a repeat. So the keys of DDL messages need the generation too.

**Test** `TestASeekBackTakesReadersBackOverARename`, which is expected to fail.
