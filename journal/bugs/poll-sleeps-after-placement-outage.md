# After an outage of placement, polled keys slept for as long again

**Found by** an independent model-run test of a cluster under faults.

**How it showed.** A subscription of all keys stood still for 25 s after an outage of 25 s, while one that ended below `r` was fresh.

**Cause.** The pause before the next poll was the period less the age of the last one's goal. The goal came from a node, and the age from the feed's clock, which had stood still. So the age was minus the outage.

**Fix.** An age is never negative.

**Test.** `feed.TestPollThatAimsAheadOfAStoppedClockIsSoonFollowedByAnother`.
