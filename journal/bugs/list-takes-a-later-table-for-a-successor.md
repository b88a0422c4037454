# After a seek, a later table overwrote an archive's rows in Redis and OpenSearch

**Found by** an independent model-run test of the sinks.

**How it showed.** A table was partitioned and then rotated while its archive was paused. After `seek --to now --snapshot`, the new table's rows replaced the kept ones.

**Cause.** The partitioning gave the table a new id, so the list found no owner for the kept rows, and left them to whichever table had the name.

**Fix.** Only a schema change can say that a later table goes on in another's rows. A list sets them aside. That needs no notes, so it also holds after lost history.

**Cost.** A seek past a skipped `TRUNCATE` or a run of gh-ost sets the table aside too.

**Test.** `TestRedis/skipped`.
