# After PD's etcd goes back, a puller can serve before the one that could tell has looked

**Found by** [the model of two clusters](../ownership-model.md), once in 1,000 seeds for the second case below.

**How it shows.** A puller with an empty disk, or one that had yet to hear of the last claim, believes the restored ledger and serves. A peer that has seen more then has the copy refilled, but a watermark has been wrong by then.

**Cause.** Each puller judges the ledger by its own memory alone.

**Fix.** A puller [calls the roll](../roll-call.md) when it starts and after each election in etcd, and lets no consumer take over meanwhile. The model plays both cases again.

**Test.** `catalog.TestAfterPDIsRestoredNoPullerServesBeforeItsListedPeersHaveLooked` and `TestAPullerThatMissedTheLastClaimLetsItsPeersLookAfterAnElection`.
