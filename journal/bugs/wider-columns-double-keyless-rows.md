# Wider `--columns` doubles the rows of a table with no key, at readers of DDL messages

**Found by** the test of [the fix that causes it](wider-columns-leave-readers-nulls.md). Before that fix such a reader had each row once, with NULL in the new column.

**How it shows.** With `ddl=true&readers=events`, `change --columns` adds a column to a table that has no key. A MySQL that runs the messages then has each earlier row twice.

**Cause.** The table's rows are sent again, and no message empties it first. A reader replaces the rows of other tables by their keys.

**What would fix it.** A `TRUNCATE` message before that scan, as after a swap. One that the stream's first list would send never came, probably since the column arrives by a later step. That was not traced.

**Test.** The case `widened_keyless` of `tables.TestAReaderWhoRunsTheMessagesHasTheSourcesRows`, which is expected to fail.
