# Runs of history put jobs that share their reads out of step

**Found by** repeating each test for 5 s: `TestJobsShareTheirReadsOfHistory` failed in 14 of 1,877 runs. No release had it.

**How it showed.** That test allows 400 reads, which hid that the usual count had risen. These are the median and the most, in hundreds of tries on busy cores.

| Build | Eight jobs read 200 shards | Five read 300, from different starts |
|---|---|---|
| Before [runs](../history-speed.md) | 216, 232 | Not run |
| With runs | 290 to 317, 443 | 568, 637 |
| A run passes on each shared page at once, in 36 tries | 279, 393 | Not run |
| No runs while reads are shared | 216, 271 | Over 900 |
| **A run waits for company while reads are shared** | 210, 236 | 330, 343 |

**The cause.** A job that plans a run asks for up to 16 shards at once, and read some before the other jobs had asked for them. We first blamed the wait for the run's end, and then nearly kept the fourth row, which mended one test and broke the other.

**The fix.** For 16 reads after a shared one, a job's runs wait 60 ms for company, as its first shards do.

**The cost.** That wait, in which no slot is held. History's figures at full size were taken before this change.

**The test.** `TestRunsOfSeveralJobsShareTheirReads` now allows 450 reads, where it allowed 900.
