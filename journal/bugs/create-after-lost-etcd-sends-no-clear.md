# After etcd is lost, a subscription that is created afresh leaves deleted rows in its old copy

**Found by** a model's review of [what a copy is owed](../what-a-copy-is-owed.md#what-is-left).

**How it showed.** Its snapshot begins with no `Clear`. A copy that the lost subscription had filled keeps every row that was deleted in between.

**Cause.** A first snapshot clears only if its name or its sink's place is marked as used, and those marks were lost with etcd.

**Open.** Clearing at every first snapshot would cover it. That was weighed and rejected, not built: a Kafka sink would read its whole topic at each restart in mid-scan, and delete the keys of a topic taken over from another system. Left to try: always clear for consumers, or for all but Kafka. Until then, import an export instead, or follow the create with a seek with a snapshot, as the manual says.

**Test.** `catalog.TestACreateAfterEtcdIsLostClearsTheCopy`, expected to fail.
