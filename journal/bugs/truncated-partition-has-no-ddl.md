# A truncated partition had no message

**Found by** an independent test of topics, dispatchers and DDL messages.

**How it showed** A MySQL that ran a topic of events kept its rows.

**Cause** It looked like a reorganization, whose rows stay.

**Fix** The message goes by the schema change's `removal`.

**Test** `TestAReaderWhoRunsTheMessagesHasTheSourcesRows`.
