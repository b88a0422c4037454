# After a restore with `--bump-revision`, a running puller stored no position again

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The puller sent etcd 500 transactions a second, said that it was ready, and blamed the consumer.

**Cause.** A restore was noticed only by a lower revision. With a higher one the cache dropped etcd's records as stale, so every conditional write failed and was repeated.

**Fix.** The status that a puller reads from etcd each second [shows a restore](etcd-restore-wrong-copy.md). The puller notes it in etcd, and all exit with the reason. Reloading the cache in place was rejected: leases, fences and the layout all count on revisions that only rise.

**Test.** `catalog.TestARunningPullerStopsWhenEtcdIsRestored`.
