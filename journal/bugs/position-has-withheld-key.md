# A position has the primary key of a withheld row

**Found by** a model's review of [tables that are held back](../held-tables.md), and then shown on the programs.

**How it shows.** A consumer reads the snapshot of a table with `--where 'tenant = 1'`. Each position in it has some keys of other tenants' rows, in plain bytes. With a clustered primary key, those are its values. No other column gets out.

**Cause.** A position lists the ranges that are yet to be scanned. They begin where a page or a shard ended, and the legs read those before any row is left out. By reading, the same holds for a table that is held back, and for the bounds of parts and slices.

**Fix.** A position shows whole tables, and [seals its exact ranges](../sealed-positions.md). Eight other things had such bounds, and that page says what became of each: clears, rewinds, plans, parts, layouts, statuses, and two kinds of error.

An independent model-run test of that fix found a ninth. A change of parts in mid-snapshot cleared the rest of each table, from a withheld key on. It now clears and scans the whole table.

**Cost.** A sealed position is about twice as long. A table with withheld rows that would span parts goes by hash, so each part reads all of it in a snapshot. Whoever lacks the key sends one table's rows again.

**Test.** `tables.TestNoPositionHasTheKeyOfAWithheldRow`, `TestAMarkerInWithheldColumnsAndRowsNeverGetsOut` and `TestAConsumersTokenReadsNoLegOfANarrowedSubscription`. No shard of the stand-in begins inside such a table, so parts and rewinds have only `admission.TestNoPartBeginsInAnUncutRange` and `pipeline.TestRewindsShowNoWithheldKeyAndStillPrecedeEveryRepeat`.
