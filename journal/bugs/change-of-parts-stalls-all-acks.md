# One subscription's changes stalled all acknowledgements

**Found by** an independent model-run test of holds and limits.

**How it showed.** Three changes of a subscription with 100 parts and long keys kept another from acknowledging for 17 s.

**Cause.** The positions that go with a head were admitted under the heads' budget, and charged to that of acknowledgements.

**Fix.** They are charged where they were admitted.

**Cost.** None.

**Test.** `catalog.TestManyPartsWithTheLongestKeysAreChangedAndImportedAtNoCostToAcknowledgements`.
