# A sink that is held for a deleted one is given a remedy that nobody can follow

**Found by** [the model of two clusters](../ownership-model.md).

**How it shows.** A restored cluster deletes a sink. Another cluster's sink on the same keys is held, and told to remove the keys from the deleted one. `resume --claim` frees it, but the status does not say so.

**Cause.** A restored catalog counts as another, so its delete leaves the former one's claim in the ledger.

**Fix.** The status names `--claim` whenever the rival claim is another catalog's. The model's operator no longer claims unless told to.

**Test.** `catalog.TestASinkThatIsHeldForOneThatARestoredClusterDeletedIsToldToClaim`.
