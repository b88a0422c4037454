# Rows that are large for its limit take a puller past it

**Found by** an independent model-run test with random faults, and then by sampling the pullers of the history check.

**How it showed** With rows of 5 MiB and forty consumers, pullers of 128 MiB peaked at up to 171 MiB (seeds 2036, 4056 and 5026); 16 of their 21 processes stayed within it. One row of 43 MiB takes such a puller to 177 MiB or more.

**Cause** Every stage lets in one row whatever its size, or nothing could ever pass: the store's stream, the open transaction, the log, a page, a claim and a send. Some hold it two or three times. At the peaks about 90 MiB were live, of which no stage had over 25. The code takes another 40, the runtime about 20, and the collector 16.

**Open** Claims bound the copies that grow with the consumers, and these are what is left. A trial took 24 MiB more off every share, cut the budget for sends from 16 MiB to 6, and halved the collector's slack. Seed 5026 then peaked at 129 MiB, but took 67 s to be fresh where it had taken 13, on a busier machine; seed 4056 still peaked at 170 MiB, and was not fresh after 107 s. So it was dropped.
A cure needs one turn for a large row that all the stages share, without letting a consumer hold up the feed.

`TestMemoryLimitHoldsWhenLargeRowsGoToManyConsumers` also failed in two of four runs of the whole suite, with 263 and 283 MiB of 256. Claims were granted by what was live at the last collection, so their garbage outran a collector that was short of CPU.
A claim of 4 MiB or more now waits for a collection while the heap, with its garbage, is near its limit. With twelve copies of that test at once, six of six failed without this, at up to 375 MiB, and one of six with it, at 259.
The threshold was then lowered from nine tenths of the limit to three quarters. A puller that is starved enough may still pass its limit.

**Test** `TestARowOfAThirdOfTheMemoryLimitFits`, which is expected to fail.
