# Past 8 MiB of keys, the sweep of leftovers deleted another subscription's rows

**Found by** an independent model-run test of the sinks.

**How it showed** A sink returned to a topic in which another had since written 150,000 of its former keys. Two thirds of them were deleted.

**Cause** To bound its memory the sweep deleted what it had found so far, before it had read those keys' later records.

**Fix** Nothing is deleted in a partition before its end is read. What outgrows memory goes to disk, and if that is full the partition is read again for each range of hashes. See [the account of the clear](../kafka-clear.md).

**Test** `TestLeftoversAreJudgedByTheirLastRecordHoweverMany` and `TestATallyGivesWholeHistoriesWhateverRoomItHas`.
