# A move that was called off, or a second restore, cut a replay short

**Found by** an independent model-run test of [the fix for an import that did so](later-import-cuts-replay.md).

**How it showed.** A sink that takes only changes was imported into a second cluster, paused there in mid-replay, and resumed in the first. Or etcd was restored from too old a backup, and in mid-replay from a newer one. A deleted row was back for good.

**Cause.** The mend went on from its own position. The replay had run in an etcd that it could not see.

**Fix.** The [witnesses](../witnesses.md) also hear how far each such subscription has come, under which epoch. Every import and mend that brings no rows goes back to that, by the same rule as for its own records.
They are told at a new epoch, at a pause and at the end of a replay, and [of a sink more often](stale-reach-sends-snapshot.md). So their word may be too early, which only repeats more changes, or brings the rows if that history is gone.
It is ignored if the subscription has read on past that epoch and was not overtaken, since those were other consumers.

**Cost.** The notes are up to 1.7 KB larger, and one or two more are written for each epoch of such a subscription.

**Test.** `catalog.TestAMendGoesOnFromAReplayThatOnlyTheWitnessesKnowOf`.
