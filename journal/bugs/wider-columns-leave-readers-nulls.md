# Wider `--columns` left readers of DDL messages with NULL

**Found by** an independent model-run test, as a lead. The test below then showed it.

**How it showed** A sink had `ddl=true&readers=events`, and `change --columns` added a column. Readers got an `ADD COLUMN`, and their old rows kept NULL in it.

**Cause** New rules owed readers of events no rows, although no statement can fill such a column.

**Fix** For readers who run the messages, a table that gains a column by new rules is sent again, unless the change has `--changes-only`.
No message empties it first: one that the list would send never came, probably since the column arrives by a later step of the stream. So a reader must replace rows by the record's key, and a MySQL that ran the messages [doubled those of a table with no key](wider-columns-double-keyless-rows.md).

**Cost** That scan.

**Test** The case `widened` of `TestAReaderWhoRunsTheMessagesHasTheSourcesRows`.
