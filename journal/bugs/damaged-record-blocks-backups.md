# A damaged record failed every export, and could not be deleted

**Found by** a model's reading of the manual, which admitted it.

**How it showed** With a subscription's record overwritten in etcd, `export` and `delete` both gave `DATA_LOSS`. Writing the test showed worse: one whose chunks of ranges were missing was left out of the export in silence.

**Cause** `Delete` began by decoding what it was to remove. A bulk read took missing chunks for a change that was under way, without looking again.

**Fix** `Delete` removes a damaged subscription by its keys, and leaves a tombstone that matches no export, so the copy is rebuilt. The export still refuses, and names that remedy. A bulk read looks again at a head with no chunks. A damaged tombstone counts as one of an unknown subscription, and the keeper replaces a damaged record of its hold. [A damaged layout](damaged-layout-stops-start.md) still keeps a puller from starting; the error now says which key to delete.

**Test** `TestADamagedSubscriptionCanBeDeletedAndImported` and `TestADamagedHoldOrTombstoneStopsNothing`.
