# After a restore of etcd with 12,000 subscriptions, no puller started for many minutes

**Found by** an independent model-run test of the operator's tools.

**How it showed.** With the cost that PD has for each GC hold, no puller was ready after 520 s.

**Cause.** Each subscription was mended under a provisional hold of its own, and no keeper ran yet to release them. PD reads every hold whenever one is written.

**Fix.** The mends share one hold, as [the subscriptions of an import](import-of-thousands-never-ends.md) do. It stands at the oldest position that is still usable, so one that is too old fails alone.

**Test.** `catalog.TestTheMendsOfARestoreShareOneHold`.
