# A held subscription lost its history while its cluster was stopped

**Found by** an independent model-run test of the operator's tools, by reading. A test of the catalog then showed it.

**How it showed.** Another cluster had claimed all of a cluster's subscriptions. When the first one's pullers stopped, even for a restart, the other ended its GC hold. A later `resume --claim` could find its history gone.

**Cause.** A cluster that was not running, and owned no name, counted as abandoned.

**Fix.** Its heartbeat names a held subscription, if it has one, and that counts as a name. A cluster that stopped before it lost its names is still taken to have moved, since a move looks just so.

**Cost.** A cluster that is thrown away with held subscriptions, such as a trial of a backup, holds history for up to `--hold-ttl`. `cluster status` names it.

**Test.** `catalog.TestAHeldSubscriptionKeepsItsHistoryWhileItsClusterIsStopped`.
