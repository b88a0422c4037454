# A puller keeps a subscription waiting without end

**Found by** [the model of two clusters](../ownership-model.md), in 2 of 1,000 seeds on `07dec1fe`. An earlier build had passed all of them once.

**How it shows.** In seed 463 one puller answers "waiting for a new epoch" for 20 minutes of the store's time, though its peer has served that subscription. That shows in about three runs of four.
In seed 875, seen once, it waits as long for a puller of the former owner. Neither reported a wrong copy.

**Cause.** In seed 463, the peer's mirror of the ledger was wrong. Its watch still held events from before a restore of PD's etcd. The repair then brought the ledger to the same revision by as many writes,
so the mirror took the undone writes for those, and never saw the record of the rollback. Each puller then found the other's new epoch outdated, and gave it yet another.
Seed 875 did not show again, so its cause is not proven. Another seed later gave its message: a restored catalog waited for the pullers of every catalog that it had ever been copied from, even one that had gone on for good.

**Fix.** Revisions and versions come twice after a restore, so they prove nothing. Each write of the ledger now stores a random text, and a mirror takes events only if each follows from the text before it, up to the one that was just read.
A restored catalog waits only for those whose place it may take. If its original has gone on, the subscription is held.

**Test.** `catalog.TestAMirrorTakesNothingFromAHistoryThatWasUndone` and `TestARestoredCloneDoesNotWaitForTheClusterThatItWasOnceCopiedFrom`. The model expects no seed to fail.
