# After two restores of etcd, or one from before the upgrade, a GC hold stayed

**Found by** an independent model-run test of [the fix for a restore's hold](restore-hold-outlives-import.md).

**How it showed.** The safepoint stood still for `--hold-ttl`, even after an import with `--old-cluster-gone`.

**Cause.** A restore remembered only the keeper's holds, and not those of an earlier restore. And it looked for them under the catalog's id, which an earlier release's backup lacks.

**Fix.** It takes every hold from the same testimonies that show the restore.

**Test.** `catalog.TestAnImportEndsEveryHoldFromBeforeARestore`.
