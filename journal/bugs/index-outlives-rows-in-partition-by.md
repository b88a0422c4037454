# A table's index entries outlived its rows

**Found by** an independent model-run check of clients' records.

**How it showed.** During `PARTITION BY`, a copy of raw keys had two index entries and no rows at one watermark.

**Cause.** Every index under a partitioned table's own id was taken for a global one. The former local index lies there until the table gets its new id.

**Fix.** Only an index whose definition says `is_global` counts under that id.

**Cost.** None.

**Test.** `schema.TestALocalIndexGoesWithItsRowsWhenATableIsPartitioned`.
