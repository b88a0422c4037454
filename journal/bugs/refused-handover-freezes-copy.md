# A leaving sink's heir that could not be changed had its copy frozen

**Found by** an independent model-run test of [the hand-over of a leaving sink's keys](revived-sink-freezes-successor.md).

**How it showed.** The heir was paused with 100 unacknowledged changes, which is the limit. The other sink's delete succeeded, and only a puller's log had a warning. All later changes of the heir lost to the leaver's rows. A nearly full etcd did the same.

**Cause.** A delete must work when etcd is full, so the hand-over let every refusal pass.

**Fix.** None passes now, and the two usual ones no longer arise. A rescan that is owed makes room by merging the heir's last two changes. The writes that a delete needs may use the quarter of etcd that is left to others, as its own write does.
Whatever is still refused fails the request, which names the heir and the remedy.

**Cost.** In a nearly full etcd, a sink cannot be deleted before an heir whose keys take over 64 KiB when compressed.

**Test.** `catalog.TestAnHeirThatHasNoRoomForAnotherChangeInheritsAllTheSame`, `TestADeleteHandsKeysOverThoughEtcdIsNearlyFull` and `TestASinkStaysIfItsHeirCannotTakeItsKeys`.
