# Loading a filled PostgreSQL table again took 15 to 25 times as long as the first load

**Found by** an independent model-run test of the sinks.

**How it showed.** After a seek with a snapshot, 400,000 rows took 64 s and 1.2 million 137 s. First loads took 4 to 5 s. The table had no watermark meanwhile.

**Cause.** `mayBePresent` looked for the next key with no upper bound, and so walked the dead index entries that the clear had left, once for each 16 rows.

**Fix.** The look-up ends at its window's last key. The same 400,000 rows now take 4 s.
The query's plan was read on PostgreSQL 15 for tables that were new, filled, cleared and vacuumed, with fresh and stale statistics. It used the index in all but those of a page or two.

**Test.** `sinks.TestOperatingPostgres`, "a reload reads each old row a few times". It has the server count the visits to 4,000 rows: 12,000 with the fix, and 510,000 without.
