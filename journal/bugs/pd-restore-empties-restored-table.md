# An import's record went with PD's etcd

**Found by** an independent model-run test of imports, flashbacks and moves.

**How it showed.** PD's etcd was put back to before a restore. A Kafka sink replayed the table's creation, deleted its rows, and never got them again.

**Cause.** Only PD's etcd had the record. A refill could have covered it, but a subscription with no snapshot gets none.

**Fix.** Each puller keeps a copy of the records in its data directory, and stores again any that etcd has lost. The record gets a new end, since a puller with an empty disk may have let streams pass the old one.
If every data directory goes back too, [nobody knows of the loss](etcd-lost-with-every-witness.md).

**Cost.** Those tables are scanned once more, for every subscription.

**Test.** `imports.TestALostOrDamagedRecordHasItsTablesScannedAgain`.

On `27a604b1` its script failed once in four runs. It counted three rows, saw a scan under way, and then counted another number. That fits the purge before the scan above, but the copy's end was not seen.
