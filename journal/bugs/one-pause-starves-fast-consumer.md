# A fast consumer that was closed once waited in line with the slow ones

**Found by** an independent model-run test of the fixes for [earned patience](earned-patience-starves-others.md) and for [Go consumers on slow links](go-consumer-on-slow-link-gets-no-row.md), which brought it.

**How it showed.** At a puller of 256 MiB, thirty late Go consumers read over links of 1 MB/s. A fast plain consumer of 600 KB rows read nothing for 8 s, was closed, and came back. It then got about one message in 45 s, while its twin lagged by 0.1 s.

**Cause.** Any consumer that had been closed came back as slow, for four large messages. Each of those waited for a turn of every slow stream's.

**Fix.** It comes back as slow only after it was closed twice. The first time it has its earned patience, and counts as slow as soon as it needs that. The fast one is now fresh within 10 s of its pause.

**Cost.** A consumer that really is slow has one more turn among the prompt ones. [Other ways to count as slow](slow-share-starves-current-consumers.md) are left.

**Test.** `memory.TestAReaderThatWasEndedOnceDoesNotWaitWithTheSlowOnes`. The reader in `TestQuickReadersDoNotPassALargeRowForEver` has now been closed twice, so that it still begins as slow.
