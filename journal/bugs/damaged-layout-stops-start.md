# A damaged layout in etcd keeps every puller from starting

**Found by** a model's reading of the manual, which admitted it.

**How it showed.** With junk in `/fairfeed/cluster/layout`, a puller refuses to start. No row is lost, but none that stops comes back.

**Cause.** `cluster.Join` refuses a layout that it cannot decode, and only a member can become the coordinator that would write another.

**Fix.** A damaged layout counts as none, and the coordinator writes over it. One of a later format is still refused. At first the error only named the key to delete.

**Test.** `cluster.TestAPullerJoinsThoughTheLayoutIsDamaged` and `TestJoinRefusesALayoutOfALaterFormat`.
