# After etcd is lost, a subscription that is created afresh leaves deleted rows in its old copy

**Found by** a model's review of [what a copy is owed](../what-a-copy-is-owed.md#what-is-left).

**How it showed.** Its snapshot begins with no `Clear`. A copy that the lost subscription had filled keeps every row that was deleted in between.

**Cause.** A first snapshot clears only if its name or its sink's place is marked as used, and those marks were lost with etcd.

**Fix.** A [witness outside etcd](../witnesses.md) tells a new catalog that another has served the store, and every first snapshot then clears. So does every one after a restore, whose backup lacks the later marks.
An independent model-run test of the operator's tools showed that second case, and a third: parts with copies of their own got no `Reassigned`, even from the seek that the manual prescribed.

**Test.** `catalog.TestACreateAfterEtcdIsLostClearsTheCopy` and `TestANameThatWasCreatedAfterTheBackupClearsItsCopy`.
