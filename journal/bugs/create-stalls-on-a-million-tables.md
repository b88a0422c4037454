# Among 200,000 to a million tables, a `create` by name is slow or does not return

**Found by** the lab's runs with [a million tables](../lab-tables.md#a-million-tables) and with [200,000](../lab-slow-machines.md#todays-figures-at-full-size).

**How it shows.** Each of these was run once.

| The store's tables | Followed by name | Result |
|---|---|---|
| 30,000, on four busy cores | 20,000 | Right, with a lag p99 of 1.10 s |
| 200,000, on 32 cores | All, by 300 subscriptions | **They were not all created in 75 s.** The lab's cores were 31% busy at most |
| A million, on four busy cores | 20,000 | **`create` did not return in 200 s, and the puller had passed 6 GB.** The nodes were nearly idle |

**Cause.** Not traced. A puller that follows any table reads and keeps [all of the store's definitions](../../docs/limits.md), which are 700 MB of JSON for 200,000 tables, and 3.5 GB for a million.
Raw keys of the same million tables were followed with a lag p99 of 1.16 s.

**Open.** No fix has been tried. Left to try: a profile of `create`, and decoding only the definitions that a rule can match.

**Scenario.** `scenarios/extremes/many-tables.yaml`, and `scenarios/extremes/million-tables.yaml`, which has not been played at full size. No small test can show this, since it takes that many tables.
