# A mend that nobody read made `import --current` refill

**Found by** an independent model-run test of [the fix for a dropped refill](current-ignores-refill-of-return.md), which brought it.

**How it showed.** A consumer had moved. Its former cluster was started only to delete the subscription. Then the new cluster's etcd was lost, and a truthful `import --current` sent a clear and every row.

**Cause.** The former cluster mended the subscription as it started, and told the witnesses of a refill that no consumer ever began.

**Fix.** They hear of a consumer's mend once one has taken over under it.

**Cost.** Their word follows that takeover by about 200 ms, as it did already for a mend that the takeover itself begins. If etcd and every puller are lost within that time, [`--current` is believed](crash-at-clear-hides-mend.md).

**Test.** `catalog.TestAMendThatNobodyReadLeavesAnExportCurrent`.
