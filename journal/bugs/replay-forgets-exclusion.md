# A replay from before an exclusion sent the table's copies

**Found by** the marker test, once it had another order of steps.

**How it showed.** After a seek to just before `create`, the shadow table of an excluded table came whole. So did the leftover of an online schema change that had ended before the rule was set.

**Cause.** An exclusion's hold begins when the rules are set. A stream that began earlier saw no hold at its start, and looked at the table again only at its next DDL. So it had no original to compare new tables with.

**Fix.** An excluded table is an original from a stream's start. One that had the name earlier, and was gone by the time of the rules, is held too.

**Cost.** None.

**Test.** `view.TestAnExclusionHoldsInAReplayFromBeforeItWasSet`.
