# A cold start was slow, or did not end, where live changes nearly filled the pullers

**Found by** a study of overload on `ef3b092d`, where this start ended in none of three runs.

**How it showed.** Two pullers of one core each start 250,000 shards, with 440,000 changes a second. Of six runs on eight EPYC cores each, four started, in 25, 29, 32 and 43 s. Two had not started in 65 s. Beside those two, the host withheld 6 to 7% of the cores. The goal is 15 s.

**Cause.** A start must register every shard with what the live changes leave, and that is probably under a fifth of the core here. [The loops that took the rest](../being-late.md) are gone, so what is left is likely the price of a change and of a registration. The two failures were not traced.

**Fix.** [A start wastes less, and a change costs less](../starts.md). On `78f72da6` and a quiet host, ten runs of ten passed, and started in 7.0 to 10.7 s.
With half of the scenario on one puller and 170,000 changes a second, a start takes 7.8 to 10.1 s, where it took 12.2 to 21.0.

**Left.** Four runs side by side on one host, of a slightly earlier build, carried only 320,000 changes a second. The load did not fit, and none started. [A busy host](threefold-never-starts.md) has that case.

**Scenario.** `scenarios/overload/start-never-ends.yaml`. No small test can show this, since it takes pullers whose cores are full.
