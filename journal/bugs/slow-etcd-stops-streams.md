# A slow etcd took lag to 44 s

**Found by** an independent test of `ef3b092d` with a slow disk, and then by [the lab's slow machines](../lab-slow-machines.md).

**How it showed.** Each `fsync` of PD's etcd took 500 ms. After about a minute its writes timed out, and running streams stopped, though they need no etcd. No row was wrong.

**Cause.** Once a round of `askEtcd` took over a second, each puller took a new lease of a minute in every round. Each that expired cost etcd a commit.

**Fix.** [One lease for each list](../slow-etcd.md), however slow the rounds are.

**Tests.** `lease.TestPullersThatKeepExcusingEachOtherTakeNoFurtherLease`, those of `base/membership`, and `scenarios/slow/etcd.yaml`.
