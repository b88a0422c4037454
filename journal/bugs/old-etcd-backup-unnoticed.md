# The restore of an etcd backup that an earlier release wrote goes unnoticed

**Found by** a model's review of [the fix for restores](etcd-restore-wrong-copy.md).

**How it showed.** The subscriptions go back to the backup's state with no refill. If one was sought or imported since, its epoch falls, and a copy that compares versions ignores what follows.

**Cause.** A restore is told by the lead of etcd's Raft index over its revision, which `9d9df55` and earlier did not record. A backup without it looks like an etcd that is being upgraded.

**Open.** Nothing has been tried. Taking each such etcd for restored would refill every copy at the upgrade. Take a new backup once the upgrade is done. After restoring an older one, import a later export, which replaces the older state, or seek each subscription with a snapshot.

**Test.** `catalog.TestTheRestoreOfAnEarlierReleasesEtcdIsNoticed`, expected to fail.
