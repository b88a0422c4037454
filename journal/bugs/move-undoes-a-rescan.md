# A move replayed the rows that a rescan was meant to take away

**Found by** an independent model-run test of the Kafka and webhook sinks.

**How it showed.** While a webhook was down, 20 rows were written and dropped by a range delete, and a rescan was asked for. After a move the new receiver had them.

**Cause.** The new generation began before the rescan and knew nothing of it, so it replayed the puts from the puller's log after its only `clear`. Any seek to before a rescan did the same, even if the rescan was long finished.

**Fix.** A generation keeps the rescans, and the keys that must be read from the store. One that begins before a rescan repeats it, and its snapshot is then a rolling one. [What a copy is owed](../what-a-copy-is-owed.md) says why an exact one cannot do.

Nor has the store the rows for one: a range delete takes every version, and an import's rows may show at earlier timestamps.

That fix also put off the `Clear` with which a snapshot is promised to begin. A seek now sends one at once, and a second at the rescan's time.

**Test.** `catalog.TestAGenerationThatBeginsBeforeARescanRepeatsIt`, `TestASnapshotFromBeforeARescanBeginsWithAClear`, and `test/editions`.
