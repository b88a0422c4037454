# The second of two sinks that left a receiver took its unsent changes with it

**Found by** an independent model-run test of [the hand-over of a leaving sink's keys](revived-sink-freezes-successor.md).

**How it showed.** A sink with no snapshot outlived two later ones at its webhook. The current one was deleted, and then one that was paused. The changes that the paused one had never sent stayed void.

**Cause.** The heir is sought back to the leaver's position, but not before its own start. The first hand-over's seek had moved that start to the present.

**Fix.** The start is a bound only if the heir has never been sought. One that has may repeat changes from before it.

**Test.** `catalog.TestASecondSinkThatLeavesSendsItsHeirBackFurtherThanTheFirst`.
