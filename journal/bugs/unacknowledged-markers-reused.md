# After a crash and a restore, the numbers of unacknowledged markers were used again

**Found by** an independent model-run test of the sinks.

**How it showed.** A file sink that was behind added two markers within a second, at the default intervals. Its puller was killed, and the folder was restored. The catch-up came under the second number, and a reader who went on lacked 170 of 2,170 rows for good.

**Cause.** [The fill](restore-reuses-marker-numbers.md) allowed for one marker in each `flush-interval` of the second that an acknowledgement waits. A part that is behind flushes sooner, and among many consumers an acknowledgement waits up to 40 s. And if a writer died once its fill had reached the acknowledged number, the next one left the rest.

**What failed.** A margin of 16 more was no bound. It missed a backup that had every acknowledged marker, so that nothing showed the restore; acknowledgements that stalled for longer; and markers after a fill that was not acknowledged either.

**Fix.** A writer reserves each number in etcd before it uses it, 16 and a second's worth at a time (`catalog/reserve.go`). Every successor fills up to the reservation, whether or not it sees a restore. A writer that ends in order gives back what it has not offered.
A reservation is fenced by the head's revision, and a release by the reservation's, so a former owner lowers neither. The record is apart from the subscription's, and outlasts seeks, deletes and imports.

etcd was chosen over the witnesses, because each marker already needs it, and only it can fence. Holding the writer within a margin of its acknowledgements would have stopped file sinks when etcd is 75% full. The margin stays for reservations that are lost with etcd, as do [the witnesses' ceilings](marker-numbers-lost-with-etcd.md).

**Cost.** After a crash, or a hand-over that overtakes the release, a part adds up to 16 empty markers and a second's worth before its first row, though its place is intact.
Each part makes one small write for that many markers, outside the budget, and leaves one key in etcd for good. A file sink now waits while etcd refuses all writes.

**Test.** `sinks.TestAFolderThatIsRestoredAfterACrashListsNothingUnderUnacknowledgedNumbers`, `files.TestARestoreThatLosesOnlyUnacknowledgedMarkersFillsTheirNumbers` and `catalog.TestAFormerOwnerLowersNoReservationOfItsSuccessors`.
