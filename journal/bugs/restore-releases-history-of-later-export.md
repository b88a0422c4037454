# A restore of etcd gave up the history that a later export needed

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The backup was older than the store's history, so its subscriptions failed. The collector ran, and the import that the manual prescribes was refused, well within `--hold-ttl`.

**Cause.** The new keeper held what the backup needed, which was nothing, and released the earlier hold. An empty etcd does not know that hold's name, and so leaves it.

**Fix.** Whoever notices a restore first holds all the history that is left, for `--hold-ttl`. An import that restores something releases that, as does `--old-cluster-gone`. With no import, the store collects nothing for that long.

**Test.** `catalog.TestARestoreKeepsTheHistoryOfALaterExportUntilThatIsImported`.
