# A new route had no DDL message

**Found by** an independent test of topics, dispatchers and DDL messages.

**How it showed** The reader stopped at a row of a table that it lacked.

**Cause** Only schema changes were announced.

**Fix** A list of tables is compared with what readers were told, for names, columns and indexes. A topic from before this fix is taken to have its first list.

**Test** `TestAReaderWhoRunsTheMessagesHasTheSourcesRows`.
