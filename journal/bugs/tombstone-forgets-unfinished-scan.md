# A tombstone vouched for an export although the copy was in the middle of a scan

**Found by** an independent model-run test of exports and imports, on real processes.

**How it showed.** A subscription was exported during a snapshot, and again after it. It was deleted and the first export imported, so the copy was cleared and got some of its rows. After another delete and the import of the second, a webhook and a consumer kept 12 of 30 rows, under watermarks.

**Cause.** An import skips the refill if the tombstone has the export's generation and edition. The tombstone did not say which rows were still owed.

**Fix.** It lists those for each part, and vouches only for an export that owes them all.

**Cost.** Up to 64 KiB more in the tombstone of a subscription that is deleted in mid-scan. Past that, its import scans every key again.

**Test.** `catalog.TestATombstoneVouchesOnlyForAnExportThatOwesAllThatItDid`.
