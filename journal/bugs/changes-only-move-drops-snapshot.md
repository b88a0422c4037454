# A move with `--changes-only` dropped the rest of a snapshot

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A third of the way through 1,000 rows the webhook got a new path. It kept 330 rows. `c298870` delivered all, since a new address then kept the position.

**Cause.** A move of a sink is a seek to its position, and `--changes-only` made it one with no snapshot. A seek began every part at its timestamp with nothing owed. It kept only the removals and divisions that were not acknowledged.

**Fix.** The keys that are owed go into the new generation, which clears and scans them. [What a copy is owed](../what-a-copy-is-owed.md) has the rule and its costs. An exact snapshot stays exact, since the generation begins at its timestamp.

**Test.** `catalog.TestANewGenerationWithNoSnapshotOwesWhatTheLastDid`, and `test/editions`. Also `TestAMoveInAnExactSnapshotLeavesItExact`.
