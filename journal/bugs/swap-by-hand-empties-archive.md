# The DROP that ended a swap by hand emptied an archive in files or behind a webhook

**Found by** the design of [the archives' rule](../archives-keep-everything.md).

**How it showed.** An archive skips `delete` but not `drop`. A table was copied, swapped by `RENAME`, and the former one dropped. Every row that the archive had kept went with it.

**Cause.** By the letter that is a `DROP` which is not skipped. The source passes over only the names that gh-ost and pt-online-schema-change give. A replica knows a swap by the names that its tables have had, and these sinks store no such history.

**Fix.** The driver [notes in the catalog](../archive-notes.md) which tables a swap has displaced, and takes the removal from their `DROP`, for every kind of sink.

**Cost.** A write to etcd for each rename in an archive that does not skip `drop`.

**Test.** The chapter "swaps" of `tables.TestEverySinkConforms`, and `sink.TestADropCountsUnlessItEndsASwap`.
