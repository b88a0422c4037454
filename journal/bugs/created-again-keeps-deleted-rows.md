# A sink that was deleted and created again left deleted rows at its destination

**Found by** an independent model-run test of the Kafka and webhook sinks.

**How it showed.** Between the delete and the create, 50 of 100 rows were deleted. The topic and the receiver kept all 100.

**Cause.** A first snapshot was taken to fill an empty copy, so it began with no `clear`.

**Fix.** A snapshot begins with a `clear` if its name or its destination has been left by a subscription, however long ago. The removals that the deleted one had yet to deliver carry over too. [What a copy is owed](../what-a-copy-is-owed.md) says why not every snapshot does.

**Test.** `catalog.TestACreateOwesWhatADeletedSubscriptionLeftInItsCopy`, `TestACreateClearsADestinationThatAnotherNameHasLeft`, and `test/editions`.
