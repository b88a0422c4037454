# An import forgot the keys that a sink had been told to pass

**Found by** reading the code.

**How it showed.** A restored sink would stop again at a row that the operator had passed. No row was lost.

**Cause.** Exports had no field for them.

**Fix.** They have, and one for the topics that the sink has left.

**Test.** `catalog.TestAnImportKeepsPassedKeysAndTheRateThatItWasCreatedWith`.
