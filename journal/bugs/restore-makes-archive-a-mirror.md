# A restore of etcd made an archive a mirror

**Found by** an independent model-run test of restores and upgrades.

**How it showed.** A replica was given `--skip` after a backup of etcd, and the source purged 60 of its 100 rows. After the restore it went on with the backup's URI, and its reload deleted the only copy of those rows. An import of an earlier export did the same, and so with `readers=events`, `audit=false`, routes and `--copy shared`.

**Cause.** Those are settings, which raise no stamp, so the ledger knew nothing of them.

**Fix.** The name's claim has [the latest terms](../restores.md#terms) of each copy, and a restore or an import goes on under those. A sink runs only once the ledger has its URI.

**Cost.** A URI that is edited in an export counts only if the sink's own has not changed since that export.

**Test.** `catalog.TestNoWayBackUndoesASinksURI`, and the three tests after it.
