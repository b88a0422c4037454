# A replay waited for hours behind another's snapshot

**Found by** an independent model-run test of the core.

**How it showed.** A subscription of 1,500 shards, with no snapshot and a start in the past, was created beside a long snapshot of a higher priority. After ten minutes it had had one change, and was neither live nor called paced. With equal priorities it had read about half.

**Cause.** A newcomer reads its history among the snapshots. But only a snapshot aged as a whole, or had a forecast. A replay's shards aged only once its job had them in hand, a few at a time.

**Fix.** Such a job passes every priority from its fourth minute to its tenth. If it has not ended by the eighth, the status calls it paced, with an estimate from its rate so far.

**Cost.** A long replay takes most of the snapshots' slots for six minutes, which their forecasts do not foresee. Its clock is the job's, so it begins again at another puller.

**Test.** `backfill.TestAReplayBehindASnapshotEndsInTenMinutesOrIsCalledPaced`.
