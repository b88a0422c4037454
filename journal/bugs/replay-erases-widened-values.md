# A seek back erased values that an archive had got by wider columns

**Found by** an independent model-run test of the sinks.

**How it showed.** An archive in Redis got another column, a row was deleted, and a seek went back to before its insert. The replay had the former columns, and overwrote the only copy.

**Cause.** A list with fewer columns was let through, on the guess that the stream would bring the later ones again. That holds for a crash, but a scan for wider rules is not repeated as of its time.

**Fix.** The guess is made only within one generation. After a seek the rows are set aside, as at a replica. That also covers a replay over `ADD COLUMN` that a second seek cuts short.

**Test.** `TestRedis/replayed`.
