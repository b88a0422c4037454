# After `change --parts --changes-only`, `Batches` repeats what was stored but not acknowledged

**Found by** reading, while [its sibling](batches-applied-twice-after-change-of-parts.md) was fixed.

**How it showed.** A consumer that stores its positions gets the changes since the last acknowledgement again. No row is lost or left wrong, but a sum counts those twice.

**Cause.** A key that changes parts with no scan must resume where its old part stopped. That is in the old part's stored position, which neither the cluster nor the new part has seen.

**Open.** Resuming from the new part's own position would lose changes if the old part was behind it. Refusing the position would stop for good the consumers that write rows as upserts, which are right today. A change without `--changes-only` is exact.

**Test.** `test.TestAChangeOfPartsWithNoScanRepeatsWhatWasNotAcknowledged`, which is expected to fail.
