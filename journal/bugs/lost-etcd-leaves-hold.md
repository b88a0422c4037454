# A move to another etcd left a GC hold that stopped the store's collection for a day

**Found by** an independent model-run test of the operator's tools.

**How it showed** After an export, a restart with `--etcd` and an import, the safepoint stood still, also once every subscription was deleted.

**Cause** The hold is named by its keeper's term, which only the old etcd knew.

**Fix** Exports name their cluster's holds. `import --old-cluster-gone` hands them to the new keeper, which releases them once its own hold covers the imported positions. The manual's steps for a move and for a lost etcd now use it.

It cannot be the default. A cluster that is only stopped leaves the same traces as one that is gone, and it has been promised its history. Nor is the pullers' address evidence: a trial of the move on the same machines reuses it, and may be rolled back. A hold that stays costs the store disk for `--hold-ttl`, while one that goes costs every copy a rebuild. So a plain `import` still leaves it.

At first that missed a hold which was renamed after the export, by a restart. A lasting name will not do, since a new name for each term is what makes a late write harmless. An export now names its catalog, and the [witnesses](../witnesses.md) have that one's last holds.

**What was left** A plain `import` still leaves the hold, and no rule can end it safely. Take the steps that show the bug: export, restart the puller on another etcd, import, consume, delete. Then add one: restart the puller on the old etcd, within `--hold-ttl`.
Nothing before that step differs, and the old cluster's consumer is still promised its history. This was played on real processes. With the hold kept, that consumer got both changes that it had missed. With it released, the consumer got neither, and the subscription failed.

So evidence cannot help: the same data directory, the same address, the old cluster's silence and the subscription's going on elsewhere are all there in both. In those steps the old catalog even stands whole in PD's etcd, ready to run.
Even an etcd that is seen to be empty proves nothing: its volume may yet be put back, and the restored subscriptions then need that history.
Refusing an import that does not say which is meant would stop the restore scripts of `9d9df55`, to save a day's disk.

**Closed** by [the ledger](../one-owner.md), which replaced the above. The import takes the names, so the old cluster is promised nothing more. Its hold ends once it has no name left and is not running.

**Test.** `catalog.TestAPlainImportEndsTheHoldOfAClusterThatIsGone`, `TestTheHoldOfAClusterThatHasNamesLeftGoesOnlyOnTheOperatorsWord` and `TestAHoldThatWasRenamedAfterTheExportGoesToo`.
