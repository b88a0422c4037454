# A damaged layout in etcd keeps every puller from starting

**Found by** a model's reading of the manual, which admitted it.

**How it showed.** With junk in `/fairfeed/cluster/layout`, a puller refuses to start. No row is lost, but none that stops comes back.

**Cause.** `cluster.Join` refuses a layout that it cannot decode, and only a member can become the coordinator that would write another.

**Open.** Since [damaged records](damaged-record-blocks-backups.md) were looked at, the error names the remedy: delete that key with `etcdctl`, and the pullers cut a new layout. Nothing else has been tried. Left to try: take a damaged layout for none, and let the coordinator write over it. One of a later format must still be refused.

**Test.** `cluster.TestAPullerJoinsThoughTheLayoutIsDamaged`, expected to fail. It also follows the remedy.
