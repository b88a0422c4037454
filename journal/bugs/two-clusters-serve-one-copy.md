# A copy that two clusters serve at once can freeze

**Found by** a model's review of [the fix for a return to another etcd](return-to-old-etcd-freezes-copy.md).

**How it showed.** A sink was imported into a second cluster while it ran in the first, which the manual does not prescribe. When the one with the later epoch stopped, the other's changes lost to its rows.

**Cause.** Each catalog orders only its own epochs, and asked the witnesses only at a start and a resume.

**Fix.** Mending at once would make two running sinks outbid one another for ever. So the witnesses also hear which sinks are running, and the upkeep mends a sink once the other is paused or deleted, or its cluster has been silent for two minutes.
That costs a cluster with sinks a read of PD's notes every 10 s.

[A consumer that comes back](unpaused-return-freezes-consumer.md) to a cluster where it was never paused is mended when it takes over.

**Open** for a sink that had another name in the second cluster. So it is for a consumer that returns where it was not paused, if the other cluster's subscription was created afresh, or was read while this one's was.

- Sinks of different names may share a place, each with its own keys. Knowing a copy by its place alone was tried. It passes the test below, but two neighbours with no key in common then refilled at every restart of either cluster: three times each in three rounds, on real processes.
  To tell a rival from a neighbour, the notes need every sink's keys, of which there may be 54 MiB. A short outline of them would tell most apart, and is left to try.
- One consumer that goes to and fro leaves the same records as two that take turns, each with a copy of its own. To mend for the first would refill the others at every turn. That is accepted only where an import says that the two are one subscription.

Keep the name, and pause the subscription in one cluster before it runs in another, or else seek it with a snapshot in the one that goes on.

**Test.** `catalog.TestASinkThatNeverStoppedNoticesThatAnotherClusterHasOvertakenIt`. `TestASinkNoticesThatItsCopyWasServedElsewhereUnderAnotherName` is expected to fail.
