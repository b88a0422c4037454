# A moved table whose rows had failed to load read as whole

**Found by** an independent model-run test of the fixes to the file and PostgreSQL sinks.

**How it showed.** In the manual's move with `pg_dump -t`, the new server's disk was full during the rows' `COPY`. psql went on, restored the progress and exited 0. The table then had 1 row of 41, and a watermark.

**Cause.** [The fix for that move](pg-dump-move-fails.md) trusted any unguarded table whose progress came from elsewhere. Before it, an empty one was taken as new.

**Fix.** A `COPY` loads all of its rows or none, so a copy is trusted only if it has a row. An empty one loses its progress, and `update` fills it. If the original was empty too, that costs a scan which finds nothing.

Having the manual make the function first, so that the restore can stop on errors, was rejected: a failed copy would then arrive [with its guard](failed-restore-reads-whole.md).

**Test.** `test/postgres.TestACopyWhoseRowsDidNotArriveIsAnEmptyTable`.
