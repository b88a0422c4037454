# After a restore, a puller that had just started exited and asked to be restarted

**Found by** the history check, in seeds 41006 and 41025.

**How it showed.** PD's etcd and the catalog were restored, and the pullers were started, two with empty disks. Those could exit at once with "etcd was restored from a backup, or replaced: restart the pullers". No copy was wrong.

**Cause.** With an empty disk a puller cannot tell that etcd went back. It opens the catalog under its old id, and waits in its [roll call](../roll-call.md). The peer that kept its disk then gives the catalog a new id, and the first puller took that for a restore under a running process.
If that came while it was still connecting, it tried again. The check starts all pullers together, and so saw it only on crowded cores, though any witness that starts a second late brings it about.

**Fix.** A process that learns of a restore during the roll call with which it starts, or returns from a long absence, starts again by itself. That includes those that only run sinks. One that was running still exits.

**Rejected, by reasoning alone.** Finishing the roll call before opening the port. It can take 75 s, in which no status could say what the puller waits for.

**Tests.** `catalog.TestAPullerThatWaitedForItsWitnessOpensTheCatalogAgain` and `cli.TestAPullerStartsAgainOnlyToReopenItsCatalog`.
