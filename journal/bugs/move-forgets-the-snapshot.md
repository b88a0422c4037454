# A replay made a sink forget that it had had a snapshot

**Found by** an independent model-run test of the Kafka sink.

**How it showed.** A sink that was created with no snapshot was filled by a seek, and later sought back a little. A move then gave the new topic watermarks and no rows.

**Cause.** Whether a destination needs rows was read from the create's start and the present generation, which each seek overwrites.

**Fix.** The head and the export keep `had_snapshot`, which nothing clears. A catalog that an earlier release has already made forget cannot be mended, so the changelog names those sinks.

**Test.** `catalog.TestThatThereWasASnapshotOutlastsSeeksAndImports`, and `test/editions`.
