# A partition of an excluded table was sent after an exchange

**Found by** an independent model-run test of [tables that are held back](../held-tables.md).

**How it showed.** `ALTER TABLE cards EXCHANGE PARTITION p0 WITH TABLE stage` sent the rows as `stage`.

**Cause.** An exchange carried rules for columns and rows, but no hold.

**Fix.** The table that gets the partition is held back until a rule speaks for it. An excluded table that becomes a partition of a sent one is swapped in, as by a rename.

**Cost.** Such a staging table leaves the copy, even once it is emptied.

**Test.** `view.TestAnExcludedPartitionStaysOutButAnExcludedTableCanBecomeOne`.
