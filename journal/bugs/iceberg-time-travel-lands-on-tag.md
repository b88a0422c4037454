# Time travel in a folder landed on an older, tagged snapshot

**Found by** an independent model-run test of the Iceberg sink.

**How it showed.** `TIMESTAMP AS OF` a time whose snapshot had expired gave the tagged one's rows, with no error.

**Cause.** The snapshot log lost only its expired entries.

**Fix.** The log is cut off at the last expired entry, as the specification says.

**Test.** `iceberg.TestACommitKeepsWhatOthersHaveSetAndLeavesNoGapInTheLog`.
