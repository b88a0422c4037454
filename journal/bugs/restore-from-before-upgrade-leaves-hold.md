# After a restore of a backup from before the upgrade, the upgraded cluster's GC hold stayed

**Found by** an independent model-run test of [the fix for a restore's hold](restore-hold-outlives-import.md).

**How it showed.** The safepoint stood still for `--hold-ttl`, even after an import with `--old-cluster-gone`.

**Cause.** The holds from before a restore were looked for under the catalog's id, which a backup by `9d9df55` lacks.

**Fix.** They are taken from the same testimonies that show the restore.

**Test.** `catalog.TestAnImportEndsEveryHoldFromBeforeARestore`.
