# After PD's etcd goes back, a puller can serve before the one that could tell has looked

**Found by** [the model of two clusters](../ownership-model.md), once in 1,000 seeds for the second case below. The model now leaves both cases out.

**How it shows.** A puller with an empty disk, or one that had yet to hear of the last claim, believes the restored ledger and serves. A peer that has seen more then has the copy refilled, but a watermark has been wrong by then.

**Cause.** Each puller judges the ledger by its own memory alone.

**Open.** Nothing was built. A puller could wait, before it serves, until every listed peer has beaten or lapsed. That should also close [the clone that stops its original](fresh-clone-stops-its-original.md), and would slow restarts after a crash.
The fix must take both exclusions out of the model.

**Test.** `catalog.TestAfterPDIsRestoredNoPullerServesBeforeItsRunningPeersHaveLooked` is expected to fail.
