# `import --current` dropped the refill that an earlier import had begun

**Found by** an independent model-run test of the operator's tools.

**How it showed.** An import had a consumer clear its copy. The operator started over with an empty etcd and `--current`, and the rows never came.

**Cause.** The manual's condition for `--current` named changes, seeks and moves. A refill outdates an export just as they do.

**Fix.** The [witnesses](../witnesses.md) remember such a refill, or a restore, and outrank the operator's word. The condition now names imports too, since one into the export's own catalog leaves no such testimony.

**Test.** `catalog.TestAnExportIsNotCurrentOnceAnImportOfItHasBegunARefill`.
