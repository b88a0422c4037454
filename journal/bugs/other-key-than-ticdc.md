# A table with two unique keys had another key than in TiCDC

**Found by** an independent test of topics, dispatchers and DDL messages.

**How it showed** 24 of 30 rows were in another partition after a move.

**Cause** The sink took the first unique key, and TiCDC takes the one with the fewest columns.

**Fix** A sink of events with TiCDC's hashes does as TiCDC does, for each name that has no records under the first key. Copies keep the first, by which the pullers work out what they are owed. They never go on from TiCDC's checkpoint.

**Test** `TestTiCDCsPartitionsAndKeysAreKept`.
