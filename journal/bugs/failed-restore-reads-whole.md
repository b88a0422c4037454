# A database that was restored without a table's rows read as whole

**Found by** a search for the mistake behind [a failed move](failed-copy-reads-whole.md) elsewhere.

**How it showed.** A dump of a whole database is restored by a psql that goes on past errors, and the rows' `COPY` fails. The progress and the guard arrive, so the sink goes on from its position over an empty table, with a watermark.

**Cause.** The progress does not say whether the table had rows.

**Fix.** Each commit records, in `had_rows_at`, whether the table's first row is in the part's own territory. A table that is empty although some part says so is treated as if it were truncated: it loses its progress, and the sink stops and asks for a snapshot.
That happens when the sink resumes. Until then nothing of fairfeed's runs in the database.

Distrusting every restored table that is empty would stop a sink whose backup was rightly empty. So would recording whether the table has any row, since another part may delete the last one afterwards. It costs two look-ups in the primary key for each commit.

**Test.** `test/postgres.TestARestoreThatBringsTheGuardButNoRowsIsNotTrusted` and `TestARestoredTableThatWasRightlyEmptyIsTrusted`.
