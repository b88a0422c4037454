# A short limp cost the cluster a puller, and its second copies, for minutes

**Found by** a trace of a full-size run of `churn-in-a-burst`.

**How it showed.** A puller that had limped for 30 s kept a share of 0.1 to the end. The others lost their second copies, so the next fault found none. The lag p99 was 8.1 s, with 175,920 streams to the store.

**Cause.** A share came back by steps five minutes apart. A puller whose CPU was full gave up all second copies for two minutes, even if registering new ones was all that did not fit.

**Fix.** While another puller has lacked room for 10 s, one that has been calm for 20 s gets its whole share back, and each try doubles that wait. Copies that are still registering give way first, and the first rest for CPU is 15 s. The cost is that a puller which still limps is tried, and its streams lag until relief acts again. At first one check without room was enough for a try. On a crowded machine an independent reproduction of a limp then failed in two runs of two, and with the 10 s it held in two of two.

**Tests.** `TestAPullerThatHasLimpedSoonGetsItsWorkBackIfOthersLackRoom`, `TestAnothersHiccupsAreNoReasonToTryAPullerThatLimped`, `TestCopiesThatAreStillRegisteringGiveWayFirst`, `TestEachFailedTryOnTheProcessorsDoublesTheRest`. [The runs](../what-tips-a-run.md).
