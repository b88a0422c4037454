# A table that a restore brought back was listed beside the dropped one

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A table was dropped while its sinks were paused, and a restore ingested a definition of that name under a new id. After a restart of the puller, the stream listed both. The replica, Redis and Iceberg stopped.

**Cause.** The ingested definition was dated before the position. A puller that was running hears of it at the restore's end, but one that loads later took the date at its word. Whether real BR dates a definition so early is not known.

**Fix.** A restore's record has the last id that TiDB had given out as it began. No table with a later id is listed before then, so every puller has it appear at the restore's end.

**Test.** `tables.TestARestoredTableIsNotListedBesideTheOneThatItReplaces`.
