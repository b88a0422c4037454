# A cold start is slow, or does not end, where live changes nearly fill the pullers

**Found by** a study of overload on `ef3b092d`, where this start ended in none of three runs.

**How it shows.** Two pullers of one core each start 250,000 shards, with 440,000 changes a second. Of six runs on eight EPYC cores each, four started, in 25, 29, 32 and 43 s. Two had not started in 65 s. Beside those two, the host withheld 6 to 7% of the cores. The goal is 15 s.

**Cause.** A start must register every shard with what the live changes leave, and that is probably under a fifth of the core here. [The loops that took the rest](../being-late.md) are gone, so what is left is likely the price of a change and of a registration. The two failures were not traced.

**Open.** Nothing was gained on the steady price. Registrations do not yet queue as ranges.

**Scenario.** `scenarios/overload/start-never-ends.yaml`. No small test can show this, since it takes pullers whose cores are full.
