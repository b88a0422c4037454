# An etcd that had replaced the pullers' own was called silent

**Found by** an independent model-run test of the known issues.

**How it showed.** The pullers' etcd was lost, and an empty one took its address. Statuses went on saying that etcd does not answer.

**Cause.** The dialer refuses another cluster's etcd, and its client reports only timeouts.

**Fix.** The status names the address, and says to restart the pullers and import.

**Test.** `test.TestAStatusTellsAnotherEtcdFromASilentOne`.
