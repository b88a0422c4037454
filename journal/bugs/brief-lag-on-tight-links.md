# A brief lag on nearly full links

**How it shows.** In one run of `cases/tight-links.yaml` on `aaa9af95`, lag stayed near 0.4 s through the snapshot, and then rose to 2.3 s at 125 s. Its p99 was 2.1 s, where the goal is 0.6 s and `9638e84` had 0.53 s.

**Open.** It is not traced. The time fits a puller that takes up its second copy again, after two minutes of rest.

One later run, on four cores of a busy machine, stayed under 0.6 s from 100 s on. Its p99 was 1.1 s, with a peak of 1.8 s near 85 s. It kept its promises.

Three runs of `c39f4a45`, with seeds 11 to 13 on five cores of a busy machine, had a p99 of 0.84, 0.57 and 0.50 s. In their samples, 5 s apart, no standing lag passed 0.6 s after 60 s.
The pullers gave up their second copies as the scan began, so each run passed the end of that rest. The peak did not show, and its cause is still unknown.

**Scenario.** `scenarios/cases/tight-links.yaml`. No small test can show this, since it was seen once, and its cause is unknown.
