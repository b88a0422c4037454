# A route emptied an Iceberg table after an earlier `--changes-only`

**Found by** an independent model-run test of Iceberg.

**How it showed.** The old table was dropped with its files, and the new one stayed empty.

**Cause.** Once anything had been skipped, a name that was new to the state counted as wanting no rows.

**Fix.** It wants them if another entry has any of its ids.

**Test.** `iceberg.TestARouteBringsItsRowsThoughOthersWereSkipped`.
