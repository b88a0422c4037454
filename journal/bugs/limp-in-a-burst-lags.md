# A puller that limps in a burst can take lag past 5 s

**Found by** the scenario below, which was written after an independent check had lagged 25 and 38 s on a like workload.

**How it showed.** Three runs had a lag p99 of 2.2, 3.3 and 6.8 s. Each is invalid, since the lab's own 17 cores were 96% busy. No row was wrong, and the newcomer went live in all.

**Cause.** In the last, a puller lost half its CPU at 105 s. Six of its legs stayed there and waited 2 to 6 s at its gate, while its slices were moved from 109 s on. The others had second copies of only some keys. Whether that is why those legs stayed was not traced.

**Partly fixed.** [A limp no longer costs a puller and the second copies for minutes](short-limp-costs-minutes.md).

**Open too.** In `extremes/million-changes.yaml` the newcomer was not live by the end in [one of the last two runs](../../docs/performance.md#the-extremes).

**Scenario.** `scenarios/extremes/churn-in-a-burst.yaml`, with seed 88009.
