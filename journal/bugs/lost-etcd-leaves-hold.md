# A move to another etcd left a GC hold that stopped the store's collection for a day

**Found by** an independent model-run test of the operator's tools.

**How it showed** After an export, a restart with `--etcd` and an import, the safepoint stood still, also once every subscription was deleted.

**Cause** The hold is named by its keeper's term, which only the old etcd knew.

**Fix** Exports name their cluster's holds. `import --old-cluster-gone` hands them to the new keeper, which releases them once its own hold covers the imported positions. The manual's steps for a move and for a lost etcd now use it.

It cannot be the default. A cluster that is only stopped leaves the same traces as one that is gone, and it has been promised its history. Nor is the pullers' address evidence: a trial of the move on the same machines reuses it, and may be rolled back. A hold that stays costs the store disk for `--hold-ttl`, while one that goes costs every copy a rebuild. So a plain `import` still leaves it.

At first that missed a hold which was renamed after the export, by a restart. A lasting name will not do, since a new name for each term is what makes a late write harmless. An export now names its catalog, and the [witnesses](../witnesses.md) have that one's last holds.

**Open** A plain `import` still leaves the hold. The witnesses would allow a guess: the importing puller's own data directory shows that it has served the exported catalog. But so it does in a trial that is rolled back, and when one puller is borrowed from a cluster that is stopped or goes on. The guess would trade a day's disk for promised history.

**Test** `TestAPlainImportEndsTheHoldOfAClusterThatIsGone`, which is expected to fail, `TestTheOldClustersHoldGoesOnlyOnTheOperatorsWord` and `TestAHoldThatWasRenamedAfterTheExportGoesToo`.
