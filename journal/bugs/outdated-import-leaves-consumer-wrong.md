# The import of an outdated export left a consumer's copy wrong

**Found by** an independent model-run test of the streams.

**How it showed.** A prefix was swapped for another after the export. After a delete and an import the copy lacked the one and kept the other, under a watermark.

**Cause.** Only sinks were refilled, although the tombstone showed that the export was outdated.

**Fix.** Every subscription that has had a snapshot is refilled, unless a tombstone or `--current` says that the export is current. I first refilled consumers only on a tombstone's evidence, which spares them a snapshot after a lost etcd, but leaves the same wrong copy there. One that takes only changes is told to clear the keys that it no longer follows.

**Test.** `catalog.TestAnOutdatedImportMendsAConsumersCopy`, the same `AfterEtcdIsLost`, `test/editions` and the history check.
