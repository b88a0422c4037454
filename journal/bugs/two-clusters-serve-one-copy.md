# A copy that two clusters serve at once can freeze

**Found by** a model's review of [the fix for a return to another etcd](return-to-old-etcd-freezes-copy.md).

**How it showed.** A sink was imported into a second cluster while it ran in the first, which the manual does not prescribe. When the one with the later epoch stopped, the other's changes lost to its rows.

**Cause.** Each catalog orders only its own epochs, and asked the witnesses only at a start and a resume.

**Fix.** Mending at once would make two running sinks outbid one another for ever. So the witnesses also hear which sinks are running, and the upkeep mends a sink once the other is paused or deleted, or its cluster has been silent for two minutes.
That costs a cluster with sinks a read of PD's notes every 10 s.

**Open** for a sink that had another name in the second cluster, and for a consumer that comes back to a cluster where its subscription was never paused.

- Sinks of different names may share a place, each with its own keys. To tell a rival from a neighbour, the notes would need every sink's keys, of which there may be 54 MiB. Mending every sink at the place would refill neighbours that are right.
- Nothing shows where a consumer has gone. One that is idle for a moment, while another cluster's consumer of that name starts, leaves the same records as one that has moved, and a mend ends its stream with `ABORTED`.

Pause the subscription in one cluster before it runs in another, or else seek it with a snapshot in the one that goes on.

**Test.** `catalog.TestASinkThatNeverStoppedNoticesThatAnotherClusterHasOvertakenIt`. `TestASinkNoticesThatItsCopyWasServedElsewhereUnderAnotherName` is expected to fail.
