# After two restores of etcd, a GC hold stayed

**Found by** an independent model-run test of [the fix for a restore's hold](restore-hold-outlives-import.md).

**How it showed.** The safepoint stood still for `--hold-ttl`, even after an import with `--old-cluster-gone`.

**Cause.** A restore remembered only the keeper's holds, and not those of an earlier restore.

**Fix.** It takes every hold from the same testimonies that show the restore.

**Test.** `catalog.TestAnImportEndsEveryHoldFromBeforeARestore`.
