# A DDL message had a TIMESTAMP's default in UTC

**Found by** an independent test of topics, dispatchers and DDL messages.

**How it showed** With `time-zone=Asia/Shanghai` the old rows got 04:00 for noon.

**Cause** The statements were a replica's, whose session is in UTC. A default of the present time also gave old rows the reader's time.

**Fix** Constants are in the URI's zone, and a new column first gets the value that the old rows have.

**Test** `TestAReaderWhoRunsTheMessagesHasTheSourcesRows`.
