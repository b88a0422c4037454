# After etcd was restored from its snapshot, the epoch fell and a copy froze

**Found by** an independent model-run test of the operator's tools.

**How it showed.** etcd went back to before a rescan. Every later change carried the older epoch, and lost to the rows of the newer one for good. Importing a later export changed nothing.

**Cause.** Only a running process noticed that etcd had gone back, and an import left alone any subscription whose id was present.

**Fix.** An import replaces a state that is older than the export's. And a restore is noticed with no export at all. etcd's ids do not show one, since the same flags give the same ids, and a mark outside etcd has nowhere to live. But a restore starts the Raft log again and keeps the revision. No entry raises the revision by more than one, so the index's lead over the revision falls only then. `Meta` stores a lower bound on it, and a puller compares an upper bound, twice, so that a lagging member raises no alarm.

A puller that starts after a restore imports each subscription over itself. That costs every copy a snapshot, even if the backup was current, and its status has no estimate. Other kinds of restore needed [a mark outside etcd](../witnesses.md) after all.

**Test.** `catalog.TestAnImportReplacesAnEarlierStateThatEtcdWasRestoredTo`, `TestAfterEtcdIsRestoredTheEpochRisesAndCopiesAreFilledAgain`, `TestABackupOfEtcdThatHasOutlivedItsHistoryWaitsForAnExport`, and `test/editions`. Real restores were tried with etcd 3.4.16 and 3.7.4.
