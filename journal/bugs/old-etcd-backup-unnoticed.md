# The restore of an etcd backup that an earlier release wrote goes unnoticed

**Found by** a model's review of [the fix for restores](etcd-restore-wrong-copy.md).

**How it showed.** The subscriptions go back to the backup's state with no refill. If one was sought or imported since, its epoch falls, and a copy that compares versions ignores what follows.

**Cause.** A restore is told by the lead of etcd's Raft index over its revision, which `9d9df55` and earlier did not record. A backup without it looks like an etcd that is being upgraded.

An independent model-run test of the operator's tools showed the same for a copy of etcd's volume, which keeps the Raft log. A webhook's copy ignored every later change.

**Fix.** [Witnesses outside etcd](../witnesses.md) remember how far the catalog had come. A catalog that is behind one of them was restored, in whatever way.

**Test.** `catalog.TestTheRestoreOfAnEarlierReleasesEtcdIsNoticed`, `TestTheRestoreOfEtcdsVolumeIsNoticedOnce` and `TestARunningPullerIsItsOwnWitness`. `editions.TestCopiesStayExactWhenEtcdIsRestored` checks the copies after a restore with no export.
