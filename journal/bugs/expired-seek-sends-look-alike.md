# A copy of a table that was truncated in lost history was sent

**Found by** an independent model-run test of [tables that are held back](../held-tables.md).

**How it showed.** While a subscription was expired, an excluded and a narrowed table were copied and truncated. A seek with a snapshot sent both copies whole.

**Cause.** Tables were taken in the order of their ids, and `TRUNCATE` had put each original after its copy.

**Fix.** Known and excluded tables go first, and then the new ones with the most rules.

**Cost.** None.

**Test.** `view.TestACopyOfATableThatWasTruncatedInLostHistoryIsHeldBack`.
