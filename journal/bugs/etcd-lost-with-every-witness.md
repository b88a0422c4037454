# The loss or restore of etcd goes unnoticed if every witness goes with it

**Found by** a model's review of [the witnesses](../witnesses.md).

**How it showed.** PD's etcd and every puller's data directory are lost, or put back together, while no puller runs. A create then sends no `Clear`. A restored volume, or a backup by `9d9df55`, lets the epoch fall. A hold that was renamed after the export stays.
The same holds if only `9d9df55` ever ran on the lost etcd, since it left no testimony.

**Cause.** Everything that fairfeed can read is then as it was at a first start, or at the backup.

**Open.** No rule can tell those cases apart. What is left is to take every start for the worst: clear at every first snapshot, and refill every copy whenever all pullers have stopped. That empties copies that are right, at every such restart, and was rejected. Seek each subscription with a snapshot.

**Test.** `catalog.TestTheLossOfEtcdAndOfEveryWitnessIsNoticed`, expected to fail.
