# If PD's etcd is lost with every data directory, a subscription that was never changed goes on in its old epoch

**Found by** the [history check](../../docs/internals/history-check.md), seed 31010 with `--extras etcd,tables,http,gateway,sharing`.

**How it showed.** The pullers had an etcd of their own, which was spared. PD's was emptied, and so was every puller's disk. Ten subscriptions then got no new epoch, and their consumers were not cut off.
If such a one had gone on in another cluster, its epoch would fall and its copy would get no rows.

It looked like a hang, since eight of the errors were exports and describes that had timed out. But the check polls with those until the epoch comes, and they were the calls that its own deadline ended.

**Cause.** Only data directories could tell that [the ledger](../one-owner.md) was lost. A subscription's first stamp replaces none, and an empty ledger has none. So its record passed for a create that had yet to be claimed.

**Fix.** A catalog is a witness too. It registers in the ledger before its first heartbeat. If it has a heartbeat and is not registered, it records a rollback, unless there has been one since that heartbeat.

Two simpler signs would be wrong. The ledger's copy of the heartbeat is written second, so a peer or a crash can find it missing. And a ledger is not empty once a new cluster has started on it.

**Test.** `catalog.TestACatalogNoticesThatTheLedgerWasLostWithEveryDataDirectory`.
