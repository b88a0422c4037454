# A cold start is slow, or does not end, where live changes nearly fill the pullers

**Found by** a study of overload on `ef3b092d`, where this start ended in none of three runs.

**How it shows.** Two pullers of one core each start 250,000 shards, with 440,000 changes a second. Of six runs on eight EPYC cores each, four started, in 25, 29, 32 and 43 s. Two had not started in 65 s. Beside those two, the host withheld 6 to 7% of the cores. The goal is 15 s.

**Cause.** A start must register every shard with what the live changes leave, and that is probably under a fifth of the core here. [The loops that took the rest](../being-late.md) are gone, so what is left is likely the price of a change and of a registration. The two failures were not traced.

**Partly fixed.** [Where the time goes](../starts.md) is now measured. With half of the scenario on one puller and 170,000 changes a second, a start takes 7.8 to 10.1 s, where it took 12.2 to 21.0.

**Open.** Four runs side by side on one host carried only 320,000 changes a second, and none started. Only a lower price for a change can mend that.

**Scenario.** `scenarios/overload/start-never-ends.yaml`. No small test can show this, since it takes pullers whose cores are full.
