# A puller with no memory serves a restored PD before its peers have looked

**Found by** a model's reading of [the roll call](../roll-call.md), and shown by an independent model-run test.

**How it showed.** PD was restored from a backup that was taken while the pullers were stopped. One with an empty disk started first, and gave a fresh watermark for keys that the copy had cleared.

**Cause.** The roll call awaited only the pullers that the ledger listed as running. A restored ledger cannot know who has run since.

**Fix.** A puller that has no recent memory, in a term that nobody has checked, awaits the stopped ones too. If its disk is empty, it waits until a puller with a disk has checked the term, whether or not the ledger knows of one. Both waits end after 75 s.

**Cost.** After PD has restarted while no puller ran, streams wait 75 s and not 3 if no puller has kept its disk, or if one that the ledger remembers stays away.

**Not covered.** A puller with an old disk does not wait for one that joined after the backup. It would then have to wait 75 s at every cold start of a sound cluster. That is part of [an open bug](etcd-lost-with-every-witness.md).

**Test.** `TestAfterPDIsRestoredAPullerWaitsForPeersThatTheBackupDoesNotListAsRunning`.
