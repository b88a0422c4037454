# A restore of etcd's volume went unnoticed if only positions had been stored since

**Found by** an independent model-run test of [the witnesses](../witnesses.md).

**How it showed.** On a quiet day, etcd was put back from a copy of its volume. The old GC hold was released, the import of a later export changed nothing, and the subscription failed with its history gone.

**Cause.** A testimony told only when a subscription had last been written, and an acknowledgement writes none.

**Fix.** It also has the revision of the GC hold's record, which follows the positions every 5 s. History is given up only as that hold moves. etcd's own revision would not do: in PD's etcd each testimony raises it, and `--bump-revision` hides its fall.

**Test.** `catalog.TestTheRestoreOfEtcdsVolumeIsNoticedThoughOnlyPositionsWereStoredSince`.
