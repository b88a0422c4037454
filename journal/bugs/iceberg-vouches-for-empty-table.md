# Iceberg showed an empty table with a watermark

**Found by** an independent model-run check of the sinks' copies under random commands.

**How it showed.** A reloading DDL, and then any `change` before the next flush. Readers got a snapshot with a watermark and no rows for the whole reload.

**Cause.** The list voided the table because the catalog's newest epoch owed its rows. The stream that was being read was of the epoch before, and owed none.

**Fix.** A list of an epoch that is over ends the turn, and only what its own stream owes counts ([a list's rule](../securing-rows.md)).

**Test.** `iceberg.TestAnEpochBeforeTheRescansShowsNoEmptiedTable`, and the chapter `crowds` of `tables.TestEverySinkConforms`.
