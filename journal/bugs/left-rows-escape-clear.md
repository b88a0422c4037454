# Rows that a sink had left in a topic or a receiver escaped the next clear

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A sink left a place, a row was deleted from the store, and another sink came to follow that key there. The row stayed for good. There were three ways, none with a fault: the first sink was removed with `--sink ''`; the second added the keys by a change; or it was created again under its name, with more keys.

**Cause.** Only a create asked whether the place had been left, only if it found no tombstone of its name there, and only a delete or a move left a mark.

**Fix.** There is one question, `mayHoldLeftRows`, for a create and for added keys. A subscription whose sink was removed counts too. A tombstone no longer narrows which keys may be at a place.
The cost is a clear for each add at such a place, for which a Kafka sink reads its topic. What `9d9df55` deleted or moved has left no mark.

**Test.** `catalog.TestKeysAreClearedAtAPlaceThatASinkHasLeft`.
