# If a leaving sink's heir cannot be changed, its copy freezes

**Found by** an independent model-run test of [the hand-over of a leaving sink's keys](revived-sink-freezes-successor.md).

**How it showed.** The heir was paused with 100 unacknowledged changes, which is the limit. The other sink's delete succeeded, and only a puller's log had a warning. All later changes of the heir lost to the leaver's rows. By reading, a full etcd does the same.

**Cause.** A delete must work when etcd is full, so the hand-over lets every refusal for want of room pass.

**Open.** Nothing was tried. Left to try: refuse the delete unless etcd is full, and in that case stop the heir in the delete's own write.

**Test.** `catalog.TestASinkDoesNotLeaveInSilenceAnHeirThatHasNoRoomForAnotherChange`, which is expected to fail.
