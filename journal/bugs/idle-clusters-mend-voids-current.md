# A mend that nobody read made `import --current` refill

**Found by** an independent model-run test of [the fix for a dropped refill](current-ignores-refill-of-return.md), which brought it.

**How it showed.** A consumer had moved. Its former cluster was started only to delete the subscription. Then the new cluster's etcd was lost, and a truthful `import --current` sent a clear and every row.

**Cause.** The former cluster mended the subscription as it started, and told the witnesses of a refill that no consumer ever began.

**What failed.** They heard of a consumer's mend only once one had taken over under it. That [could lose the refill](crash-at-clear-hides-mend.md), which is worse, and was undone.

**What was left**. Nothing is lost. Left to try: that fix, with a `Clear` that waits until a witness has been told.

**Closed** by [the ledger](../one-owner.md), which replaced the above. The former cluster holds the subscription, and stamps nothing.

**Test.** `catalog.TestAFormerClusterThatOnlyStartsLeavesAnExportCurrent`.
