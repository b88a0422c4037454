# A sink's own rescan held its subscription after a restore

**Found by** an independent model-run test of restores and upgrades.

**How it showed.** A table of an Iceberg sink was renamed after a backup of etcd, and nobody gave a command. After the restore the subscription was held.

**Cause.** A backup was held for any later stamp. A sink's own rescan makes one, and so does a copy that goes back.

**Fix.** A claim also has the last stamp that a command made. A backup that has that one goes on, and makes good the rest as an outdated export does.

**Cost.** Such a subscription sends all its rows again, and not only those that were rescanned.

**Test.** `catalog.TestOnlyACommandHoldsASubscriptionAfterARestore`.
