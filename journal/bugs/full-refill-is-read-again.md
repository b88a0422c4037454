# A refill that outgrew the disk was thrown away

**Found by** a run of [history-hot.yaml](../scenarios/history-hot.yaml) in which the machine stalled, so that the debt was 32 s.

**How it showed.** Two refills took 5.2 GB of disk and were dropped. The store sent 9.2 GB in all, and the consumer was 49 s behind when the writes ended.

**Cause.** A full refill gave up its latest periods, which only a consumer that restarts can use. Any other leg then dropped it, and read every shard again in key order. Half of those bytes were rows that updates had replaced, which no reader wanted.

**Fix.** Such a refill stops when the disk has no room for its next pages, and sends all changes of the keys that it has read. History keeps only as much of the previous values as its readers need.

**Cost.** A new refill takes no room from a larger one unless its consumer has restarted, so it may get key order instead.

**Tests.** `refill.TestAFullRefillKeepsTheKeysThatItHasRead`, `leg.TestADebtThatOutgrowsTheDiskIsReadOnce` and `backfill.TestSharedReadsGiveEachJobItsOwn`.
