# A return to the etcd that had been left froze copies

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After a move to `--etcd`, the pullers were started on the old etcd again. The epoch fell, and a webhook's copy ignored every later change.

**Cause.** The old catalog had lost nothing. The later epochs were another catalog's.

**Fix.** A catalog records whose export it has imported, and the [witnesses](../witnesses.md) pass that on. The exported one takes it for a restore.

**Test.** `catalog.TestAReturnToTheEtcdThatWasLeftCountsAsARestore`.
