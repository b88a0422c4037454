# An import cut short the replay of a namesake that the restore had brought back

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A sink that takes only changes had been deleted and created again since the snapshot of etcd. The restore brought the former one back, which began to replay. The operator deleted it, as `import` advises, and imported the later one. A deleted row was back for good.

**Cause.** [The fix for a cut replay](later-import-cuts-replay.md) heeded only a tombstone of the same id.

**Fix.** One of the same name and place counts too, since it filled the same copy.

**Test.** `catalog.TestAnImportGoesOnFromTheReplayOfANamesakeAtItsPlace`.
