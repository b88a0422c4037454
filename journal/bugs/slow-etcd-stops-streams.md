# A slow etcd takes lag to 44 s

**Found by** an independent test of `ef3b092d` with a slow disk, and then by [the lab's slow machines](../lab-slow-machines.md).

**How it shows.** Each `fsync` of PD's etcd takes 500 ms. After about a minute its writes time out, and running streams stop, though they need no etcd.
In one run on four busy cores they lagged 44.5 s, and a restarted consumer was 18.8 s behind 14 s after it came back. No row was wrong.
In the earlier test, a lone puller on the same slow disk lagged 1.0 s, and running streams held at 250 ms. A status names etcd only once it has not answered for 10 s.

**Cause.** The pullers seem to make it slower. Once a round of `askEtcd` takes over a second, each takes a new lease of a minute in every round, and revokes none.
Leases rose from 12 to about 55, and the collapse began as they expired. The link rests on that timing alone.

**Open.** No fix has been tried. Left to try: one lease for each puller, however slow its rounds are.

**Scenario.** `scenarios/slow/etcd.yaml`. No small test shows this, since the fault must outlast a lease of a minute.
