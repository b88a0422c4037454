# A copy that two clusters serve at once can freeze

**Found by** a model's review of [the fix for a return to another etcd](return-to-old-etcd-freezes-copy.md).

**How it showed.** A sink was imported into a second cluster while it ran in the first, which the manual does not prescribe. When the one with the later epoch stopped, the other's changes lost to its rows.

**Cause.** Each catalog orders only its own epochs, and asked the witnesses only at a start and a resume.

**Fix.** Mending at once would make two running sinks outbid one another for ever. So the witnesses also hear which sinks are running, and the upkeep mends a sink once the other is paused or deleted, or its cluster has been silent for two minutes.
That costs a cluster with sinks a read of PD's notes every 10 s.

- **Another name.** The notes also have some of each topic's or receiver's keys, up to 256 bytes a sink. A sink with one of those keys at the same place is mended by the same rule, unless it has added or scanned them since.
  Knowing a copy by its place alone was tried first, and refilled two neighbours at every restart of either cluster. An outline of the keys would do that to neighbours whose keys alternate, so the notes understate instead.
  As within one cluster, two such sinks are taken to fill one copy. If they do not, one is refilled when the other stops.
- **[A consumer that comes back](unpaused-return-freezes-consumer.md)** where it was never paused is mended when it takes over, unless another has read its part here since. At first any part's progress hid it. And a position speaks for itself: one of a later epoch than the subscription's has it mended.

The other name and the position were played on real processes, before and after. So were two neighbours, after, which kept their epochs through three rounds of pauses and restarts.

**What was left**

- A consumer that brings no position, if it has read a namesake elsewhere, or another has read its part here meanwhile. One consumer that goes to and fro then leaves the same requests and records as two that take turns, each with a copy of its own, so no rule can tell them apart. To mend for the first would refill the others at every turn.
- A sink of another name, if the shared keys are not among those that were told, or it removed them before it stopped. All of its keys may be 54 MiB, which every takeover would read. If the one that goes on takes only changes, it gets its later epoch, but [not again the changes that lost before that](changes-only-rival-loses-changes.md).

Keep the name, and pause the subscription in one cluster before it runs in another, or else seek it with a snapshot in the one that goes on.

**Closed** by [the ledger](../one-owner.md), which replaced the above. A name, and a key at a topic or receiver, has one owner. The second cluster is refused, or takes it and so holds the first. Going back takes a claim, which refills.

**Test.** `catalog.TestAnImportMovesASubscriptionAndHoldsItWhereItWas`, `TestANameOfAnotherClusterIsTakenOnlyOnRequest`, `TestANewOwnerWaitsUntilTheFormerHasStopped` and `editions.TestTwoClustersLeaveNoWrongCopy`.
