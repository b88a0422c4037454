# A seek dropped the keys that were added while PostgreSQL was down

**Found by** an independent model-run test of the PostgreSQL sink.

**How it showed.** A prefix was added during an outage, and the sink was then sought back by 4 s. The table never got its rows, and was called whole.

**Cause.** A seek began every part at its timestamp with nothing owed. It kept only the removals and divisions that were not acknowledged.

**Fix.** The keys that are owed go into the new generation, which clears and scans them. [What a copy is owed](../what-a-copy-is-owed.md) has the rule and its costs. That holds for a seek forward too: "4 s ago" is forward for a sink that has been down for longer.

**Test.** `catalog.TestANewGenerationWithNoSnapshotOwesWhatTheLastDid`, and `test/editions`.
