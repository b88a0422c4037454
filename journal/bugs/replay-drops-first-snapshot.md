# A seek back dropped the rest of a sink's first snapshot

**Found by** an independent model-run test of the sinks.

**How it showed.** A seek 3 s into a snapshot of 1,000 rows left about 300 in a topic and at a webhook, followed by watermarks.

**Cause.** A seek began every part at its timestamp with nothing owed. It kept only the removals and divisions that were not acknowledged.

**Fix.** The keys that are owed go into the new generation, which clears and scans them. [What a copy is owed](../what-a-copy-is-owed.md) has the rule and its costs.

**Test.** `catalog.TestANewGenerationWithNoSnapshotOwesWhatTheLastDid`, and `test/editions`.
