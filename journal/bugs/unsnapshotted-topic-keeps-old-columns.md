# A topic that had no snapshot kept its rows' former columns

**Found by** a model's list of [the manual's promises](../contradictions.md).

**How it showed.** A Kafka subscription began with `--snapshot=no` or `--start`, as after TiCDC. A column was dropped, renamed, or added with a default. Readers' copies kept the old columns of each row until it was next written.

**Cause.** The lack of a snapshot was taken to mean that nobody keeps a copy. But that is what `readers=events` says, and a reader who came over from TiCDC has every row.

**Fix.** Only `readers` decides, as it already did for renames, keys and conversions. A seek past such a DDL goes by the same rule.

**Cost.** Such a DDL now scans its table for these subscriptions too. Readers who want only changes should be given `readers=events`.

**Test.** `tables.TestATopicThatHadNoSnapshotStaysRightThroughChangesOfColumns`.
