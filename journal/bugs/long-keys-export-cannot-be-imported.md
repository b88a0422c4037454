# A subscription with many parts and long keys could not be imported

**Found by** an independent model-run test of holds and limits.

**How it showed.** With 100 parts and a prefix of 8 KiB, an import and a change of parts failed with "etcd did not answer: request is too large".

**Cause.** All positions go in one transaction with the head, and each had the whole keys of what it owed.

**Fix.** They share 1 MiB. A position that needs more than its share owes one span with shortened ends.

**Cost.** A part whose position is over 10 KiB, among 100, may scan some keys again after a seek, a change or an import.

**Test.** `catalog.TestManyPartsWithTheLongestKeysAreChangedAndImportedAtNoCostToAcknowledgements`.
