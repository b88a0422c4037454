# The loss or restore of etcd goes unnoticed if every witness goes with it

**Found by** a model's review of [the witnesses](../witnesses.md).

**How it showed.** PD's etcd and every puller's data directory are lost, or put back together, while no puller runs. A create then sends no `Clear`. A restored volume, or a backup by `9d9df55`, lets the epoch fall. A hold that was renamed after the export stays.
The same holds if only `9d9df55` ever ran on the lost etcd, since it left no testimony.

**Cause.** Everything that fairfeed can read is then as it was at a first start, or at the backup.

**Fix.** Every first snapshot now begins with `Clear`, and an import that finds no claim in [the ledger](../one-owner.md) refills. So a loss of everything leaves no wrong row of a followed key.

**Open** for a restore. What is left is to refill every copy whenever all pullers have stopped. That empties copies that are right, at every such restart, and was rejected. Seek each subscription with a snapshot.
A directory whose puller stays away beyond the [roll call](../roll-call.md) is as good as lost until it returns.

No further witness closes it:

- A GC hold is in PD's etcd, and is lost or put back with it. The hold that `9d9df55` left beside a lost etcd expires.
- The store's clock shows only that time has passed, as it does after any stop.
- What the storage nodes know beyond PD, such as their shards' epochs, is told to PD by their first heartbeats. A quiet store has nothing of the kind, nor has one that was put back whole.
- A key in TiKV would outlast PD. But fairfeed writes no key there, and subscriptions may follow any.
- A destination or a consumer's position speaks for one subscription, which is [mended if a consumer brings a later epoch](two-clusters-serve-one-copy.md). A webhook has neither, nor has a consumer that only acknowledges. For those, a cluster that was put back and one that was stopped at the backup are the same in every byte that a puller can read.

**Test.** `catalog.TestTheRollbackOfPDAndOfEveryDataDirectoryIsNoticed`, expected to fail.
