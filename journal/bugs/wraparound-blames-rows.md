# Good rows were refused when PostgreSQL ran out of transaction ids

**Found by** an independent model-run test of the file and PostgreSQL sinks.

**How it showed** The sink's transaction got the last id, and its savepoint none. A good put and a good delete became dead letters, and the commit put a current watermark over their stale rows. Without a dead-letter place the sink stopped and advised `pass`.

**Cause** The wraparound stop has the code 54000, as an index row that is too large has, and all of class 54 was blamed on the row. The writer also went on when the older value could not be deleted.

**Fix** The server's own limits are told by the source file that the error names, which unlike its message is never translated. A trial write would not do for these, since the limit on multixacts strikes only rows that others have locked. A sequence that has run out is no row's fault either. Beyond that, a row is blamed only if the statements pass with no rows, and it then fails again. A row trigger that refuses every row still looks like bad rows. For the older value, see [the dropped delete](delete-dropped-in-silence.md).

**Test** `TestNoRowIsBlamedWhenTransactionIDsRunOut`, on a real server that `pg_resetwal` has aged, and `TestNoRowIsBlamedForTheTablesFault`.
