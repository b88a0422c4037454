# A webhook's change of address dropped the rows that it was owed

**Found by** an independent model-run test of the Kafka and webhook sinks.

**How it showed.** A prefix was added while the receiver was down. It came back at another port, which was given with `--changes-only` as the manual says. The copy kept 100 rows of 200.

**Cause.** A move of a sink is a seek to its position, and `--changes-only` made it one with no snapshot. A seek began every part at its timestamp with nothing owed. It kept only the removals and divisions that were not acknowledged.

**Fix.** The keys that are owed go into the new generation, which clears and scans them. [What a copy is owed](../what-a-copy-is-owed.md) has the rule and its costs.

**Test.** `catalog.TestANewGenerationWithNoSnapshotOwesWhatTheLastDid`, and `test/editions`.
