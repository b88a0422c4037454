# A copy that two clusters serve at once can freeze

**Found by** a model's review of [the fix for a return to another etcd](return-to-old-etcd-freezes-copy.md).

**How it showed.** A sink is imported into a second cluster while it runs in the first, which the manual does not prescribe. If the one with the later epoch then stops, the other's changes lose to its rows.
That lasts until a puller starts there, or the sink is paused and resumed. Consumers that go to a second cluster and come back to one that has kept running fare alike, as does a sink that had another name in the second.

**Cause.** Each catalog orders only its own epochs, and asks the witnesses only at a start and a resume.

**Open.** Asking all the time would make two running sinks outbid one another for ever, each time with a refill. In a move with an overlap, it would also let the old cluster void the new one's rows just before it stops.
Nothing says which of the two the operator means to keep. Pause or delete the subscription in one cluster before it runs in another, or else seek it with a snapshot in the one that goes on.

**Test.** `catalog.TestASinkThatNeverStoppedNoticesThatAnotherClusterHasOvertakenIt`, expected to fail.
