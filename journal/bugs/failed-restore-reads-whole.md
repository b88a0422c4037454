# A database that was restored without a table's rows reads as whole

**Found by** a search for the mistake behind [a failed move](failed-copy-reads-whole.md) elsewhere.

**How it showed.** A dump of a whole database is restored by a psql that goes on past errors, and the rows' `COPY` fails. The progress and the guard arrive, so the sink goes on from its position over an empty table, with a watermark.

**Cause.** The progress does not say whether the table had rows.

**Open.** Distrusting every restored table that is empty would stop a sink whose backup was rightly empty, where the manual says that it catches up. Telling the two apart needs each commit to record whether there are rows, which was not tried. Restore with `ON_ERROR_STOP=1`, or after a failed restore `TRUNCATE` the table and seek with a snapshot.

**Test.** `test/postgres.TestARestoreThatBringsTheGuardButNoRowsIsNotTrusted` is expected to fail.
