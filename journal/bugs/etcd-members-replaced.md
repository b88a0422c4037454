# Replacing the members of `--etcd` stopped every stream

**Found by** a model that replayed other projects' bug reports.

**How it showed.** Once the last of the given members had left, etcd did not answer.

**Cause.** Only PD's members were followed.

**Fix.** Those of any etcd are, and they are [noted for the next start](../identity.md#members).

**Test.** `TestPullerFollowsTheMembersOfItsEtcd`.
