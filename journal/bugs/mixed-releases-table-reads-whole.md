# In a rolling upgrade, a table that lacked rows kept its watermark

**Found by** an independent model-run test of the sinks' fixes. No release had it.

**How it showed.** A PostgreSQL sink was created or resumed at a new puller, and given keys with `--changes-only` at one of `9d9df55`. The table had 11 of 21 rows, under a watermark.

**Cause.** [An earlier fix](upgraded-table-without-snapshot-reads-whole.md) recorded that no rows were skipped. The earlier release carried that record through its change, and the edits were then not looked at.

**Fix.** Keys that the generation's edits added and did not scan count, whatever the record says. A seek forgets those edits, so one with a snapshot still makes the table whole.

**Limit.** By reading, a row that a puller of the earlier release leaves out after the record was made is still not seen. That belongs to the known issue above.

**Test.** `catalog.TestKeysThatAnEarlierReleaseAddsWithNoRowsOutweighTheRecord`.
