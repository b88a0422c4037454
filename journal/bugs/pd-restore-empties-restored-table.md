# An import's record went with PD's etcd

**Found by** an independent model-run test of imports, flashbacks and moves.

**How it showed.** PD's etcd was put back to before a restore. A Kafka sink replayed the table's creation, deleted its rows, and never got them again.

**Cause.** Only PD's etcd had the record. A refill could have covered it, but a subscription with no snapshot gets none.

**Fix.** Each puller keeps a copy of the records in its data directory, and stores again any that etcd has lost. The record gets a new end, since a puller with an empty disk may have let streams pass the old one.
If every data directory goes back too, [nobody knows of the loss](etcd-lost-with-every-witness.md).

**Cost.** Those tables are scanned once more, for every subscription.

**Test.** `imports.TestALostOrDamagedRecordHasItsTablesScannedAgain`.

**Its script can still fail by chance,** as it did once in four runs on `27a604b1`. The table is scanned twice: for the refill, and about 3 s later at the record's new end.
The script goes by the checkpoint and the state, which in a traced run read as caught up for 0.3 s between the two, though the status named the restore for half of that. It then counts the topic's rows twice, and the second purge can fall in between.
In that run the topic also had watermarks. Neither partition with rows had one from the first purge until its last row had come again, and the copy ended whole.
