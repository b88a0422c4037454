# A swap reached readers of DDL messages as a drop, and no rows followed

**Found by** an independent test of topics, dispatchers and DDL messages.

**How it showed** After gh-ost's steps a MySQL that ran the topic had 1 row of 31.

**Cause** For events, every snapshot of a DDL was left out, even if the message had taken the rows away.

**Fix** With `ddl=true` it is left out only if the statement can make the rows. See [DDL messages](../ddl-messages.md).

**Cost** Such readers get the table again.

**Test** `TestAReaderWhoRunsTheMessagesHasTheSourcesRows`.
