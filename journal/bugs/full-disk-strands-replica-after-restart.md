# With a full disk, a replica never got past a burst

**Found by** an independent model-run test of the core.

**How it showed.** A puller restarted with a full disk, and owed a replica eight deletes of under 4 MB each, made within a second. The sink failed with "no space left on device" until there was room.

**Cause.** Without a disk, history comes in key order, in strides that halve after each failure. They stopped halving at one second, which was more than the sink could hold in memory.

**Fix.** They halve down to a millisecond. From a second on a refill is tried first, as before.

**Cost.** Each halving takes an attempt, and those are up to 12 s apart. A consumer that has failed many times costs the store a few more reads once it stays up.
The changes of one millisecond, such as one large transaction, must still fit the sink's memory or the disk.

**Test.** `TestStridesShrinkUntilAConsumerCanTakeOne` in `internal/deliver/leg`.
