# An import after a restore refilled every subscription that was once imported

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After a restore of etcd, an export that differed only in a priority cleared and refilled the copy.

**Cause.** A subscription remembers which state an import gave it, but its exports said so only after a restore. So the same state passed for a later one.

**Fix.** `restored_epoch` is exported after any import.

**Cost.** None.

**Test.** `catalog.TestAfterARestoreAnImportTakesOnlyTheSettingsOfOneThatWasOnceImported`.
