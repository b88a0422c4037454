# Steady readers of small rows kept another subscription's large row waiting for ever

**Found by** an independent model-run test of [the overdraft for ordinary messages](slow-readers-of-large-rows-starve-others.md), which brought it.

**How it showed.** At a puller of 256 MiB three plain consumers read snapshots of small rows. A row of 4.5 MB for an HTTP consumer, with its previous value, waited for as long as they did. So did every other message of over 512 KiB.

**Cause.** That row needed the whole budget for sends. Ordinary messages passed it on the overdraft, and whatever came back repaid the overdraft first. Readers that always had something under way so never gave back what they had taken before it came.

**Fix.** Each connection has its own account of the overdraft, and repays that with the last of its ordinary messages. All that was taken in turn goes to the line. The same run's lags are 0.2 s.

**Test.** `memory.TestQuickReadersDoNotPassALargeRowForEver`.
