# The manual's join of Iceberg tables could pick a compacted snapshot

**Found by** an independent model-run test of the Iceberg sink.

**How it showed.** Counters that one transaction raised differed in 2 of 39 joins.

**Cause.** The tag's snapshot is committed after later ones, and had their time.

**Fix.** The manual picks the highest watermark, which is always right. The tag's snapshot is also dated before those that overtook it.

**Cost.** Some REST catalogs refuse a snapshot that is a minute older than the last, so there it goes back by at most 50 s.

**Test.** `iceberg.TestTheTagsSnapshotIsInOrderAndStaysForRetainOnceTheTagMoves`.
