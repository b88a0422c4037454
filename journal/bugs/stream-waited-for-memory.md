# A stream waited over two minutes for a small puller's memory

**Found by** the history check, with `--seed 96136 --extras all`, once, on `6413b9f`. The pullers had 128 MiB.

**How it showed.** A gateway's consumer restarted ten times in 28 s, and then owed a row of 5 MiB. Its stream waited for "memory for its messages" at one puller for the 130 s that were left. Two of its reads of history stayed open as long.
One slice of another subscription stopped in the same second. The other 60 or so streams went on. That puller closed no connection meanwhile. No row was wrong.

**Cause.** Not found. Two guesses fit part of the record:

- A call's further claims do not stand in line, so they do not make memory short, and no stalled holder is ended for them. But every wait that we found between a call's own claims is bounded.
- Something leaked from the budget for sends when a stream was reset with the row under way. Reading the code showed no such path.

The other subscription may only have waited for the two scan slots that those reads held.

**What was tried.** The seed was played twice more on `98f77c5`, with a build that logs the claims. Both passed. Twice more on `6413b9f`, with under two cores each, most streams were late and no claim was stuck. `fdc9dc7` had meanwhile mended [another endless wait for a large row](large-row-starved-by-overdraft.md), which needs steady readers that this run lacked.

**Closed** when that code was [replaced](../frames.md). The budget for sends is gone, and a call that stands still is now ended for its own further claims too, unless it waits for its consumer.

**Test.** `memory.TestACallWaitsForItsOwnClaimsOnlyWhileItWaitsForItsConsumer`, for the first guess. The failure itself has not been repeated.
