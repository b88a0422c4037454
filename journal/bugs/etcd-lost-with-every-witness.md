# The loss or restore of etcd goes unnoticed if every witness goes with it

**Found by** a model's review of [the witnesses](../witnesses.md).

**How it showed.** PD's etcd and every puller's data directory are lost, or put back together, while no puller runs. A create then sends no `Clear`. A restored volume, or a backup by `9d9df55`, lets the epoch fall. A hold that was renamed after the export stays.
The same holds if only `9d9df55` ever ran on the lost etcd, since it left no testimony.

**Cause.** Everything that fairfeed can read is then as it was at a first start, or at the backup.

**Fix.** Every first snapshot now begins with `Clear`, and an import that finds no claim in [the ledger](../one-owner.md) refills. So a loss of everything leaves no wrong row of a followed key.

**Open** for a restore. What is left is to refill every copy whenever all pullers have stopped. That empties copies that are right, at every such restart, and was rejected. Seek each subscription with a snapshot.
A directory whose puller stays away beyond the [roll call](../roll-call.md) is as good as lost until it returns.

**No fix can exist that writes nothing to the store.** A puller acts on what it can read: PD, the catalog's etcd, its data directory, the storage nodes, and what a consumer brings. Take two histories with one backup.
In the first, the pullers stop at the backup. In the second they go on, a seek or a change clears a copy, and the first three places are then put back. Nothing that fairfeed did in between has reached the storage nodes' data, since it only reads.
So a puller reads the same in both, and must do the same. To go on leaves the second copy wrong. To refill empties the first, which is every ordinary restart.

Each further witness that was thought of is among those places:

- A GC hold is in PD's etcd, and is lost or put back with it. The hold that `9d9df55` left beside a lost etcd expires.
- The store's clock shows only that time has passed, as it does after any stop.
- What the storage nodes know beyond PD, such as their shards' epochs, is told to PD by their first heartbeats. A quiet store has nothing of the kind, nor has one that was put back whole.
- A key in TiKV would outlast PD, and is the one thing that would do, unless TiKV went back too. But fairfeed writes no key there, and subscriptions may follow any.
- A destination or a consumer's position speaks for one subscription, which is [mended if a consumer brings a later epoch](two-clusters-serve-one-copy.md). A webhook has neither, nor has a consumer that only acknowledges. For those, a cluster that was put back and one that was stopped at the backup are the same in every byte that a puller can read.

A replica's audit finds the wrong rows afterwards, and makes it `incomplete`.

**Test.** `catalog.TestTheRollbackOfPDAndOfEveryDataDirectoryIsNoticed`, expected to fail.
