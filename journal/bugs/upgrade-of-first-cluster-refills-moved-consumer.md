# Upgrading a cluster refilled a consumer that had moved away from it

**Found by** an independent model-run test of [the mend at a takeover](unpaused-return-freezes-consumer.md), which had brought it.

**How it showed.** Under `9d9df55` a subscription was moved to a second cluster, and left paused in the first. After the first was upgraded, the consumer got a clear and all its rows at its next takeover.

**Cause.** The witnesses had never heard of the leftover's consumer, so its coming was dated by the clock.

**Fix.** A subscription that a starting puller finds paused is dated by when its positions last moved.

**Test.** `catalog.TestAPausedLeftoverOfAnEarlierReleaseIsNotTakenForInUse`.
