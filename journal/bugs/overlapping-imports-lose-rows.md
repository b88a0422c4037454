# One import's scan stood in for another's

**Found by** an independent model-run test of imports, flashbacks and moves.

**How it showed.** A table was created during one restore, and filled by a second that ended later. The copy stayed empty under fresh watermarks.

**Cause.** A task skipped every table that another sign had had scanned since the task began. That scan could come before the rows did.

**Fix.** The rule is gone. Only a label that is scanned after the task has ended stands in for it, and the task's record lists those.

**Cost.** A table that Lightning labels is scanned twice, unless Lightning ends within 5 s of the label.

**Test.** `schema.TestAPartitionIsScannedWhenItsLastImportEnds` and `imports.TestOnlyALabelThatIsScannedAfterATaskStandsInForIt`.
