# A seek back dropped the rest of a rescan, after its `Clear`

**Found by** an independent model-run test of the clients.

**How it showed.** A whole copy of 3,000 rows was rescanned, and sought back by 10 s meanwhile. About 1,610 rows were left under a watermark.

**Cause.** A seek began every part at its timestamp with nothing owed. It kept only the removals and divisions that were not acknowledged.

**Fix.** The keys that are owed go into the new generation, which clears and scans them. [What a copy is owed](../what-a-copy-is-owed.md) has the rule and its costs.

**Test.** `catalog.TestANewGenerationWithNoSnapshotOwesWhatTheLastDid`, and `test/editions`. The history check now requires those rows too.
