# A seek back did not take readers of DDL messages back over a DDL

**Found by** an independent model-run test of Kafka's DDL messages. The release before has it too.

**How it showed** Copies had `ddl=true`. After `RENAME TABLE t TO u`, the subscription sought with a snapshot to before the rename. `u` was emptied, and the rows came for `t`, which a MySQL that runs the messages no longer had. An older export, or a successor that starts earlier, did the same.

**Cause** A list said nothing if what readers were told was ahead of the stream. That suits a repeat after a restart, and nothing else.

**Fix** A table whose DDLs are to come again is dropped, created as it was, and sent again. The messages that follow have new keys. See [going back](../ddl-messages.md#going-back).

**Cost** A scan of each table that the seek takes back over a DDL, for readers of events too.

**Test** `TestASeekBackTakesReadersBackOverARename`, and the cases `rewound` of `TestAReaderWhoRunsTheMessagesHasTheSourcesRows`.
