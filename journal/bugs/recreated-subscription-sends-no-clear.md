# A subscription that was created again left deleted rows in a lasting copy

**Found by** an independent model-run test of the clients.

**How it showed.** A job that repeats its `create` at every start never learned that the subscription had been deleted, and kept a row that was deleted meanwhile.

**Cause.** A first snapshot was taken to fill an empty copy, so it began with no `clear`.

**Fix.** As for [a sink](created-again-keeps-deleted-rows.md). If etcd is lost and no export is imported, nothing knows that the name was used, and the manual asks for a seek.

**Test.** `catalog.TestACreateOwesWhatADeletedSubscriptionLeftInItsCopy`, `TestACreateClearsADestinationThatAnotherNameHasLeft`, and `test/editions`.
