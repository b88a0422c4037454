# Two million shards on 16 cores lag 6 s as a scan begins

**Found by** the lab, in one run [on separate machines](../separate-machines.md#two-million-shards-and-a-lost-zone). On 32 cores the lab's own are full, so no run has been valid.

**How it shows.** The healthy subscriptions' lag p99 is 6.2 s, from one peak of 7.8 s as the scan begins. Those that return after a minute are fresh 15 s late, and the newcomer is not live by 220 s. No row is wrong. One node had 153 ms of registrations waiting in the cold start, where the bound is 100.

**Cause.** At the peak one puller was short of CPU, and its slices were moving. Several had given up their second copies in the cold start, so a killed puller's 97,000 shards were read again from the store.
Each puller also reads the first row of every table, to notice imports, and here all 500 tables begin on one node. That takes 53 s of its slots.

**Open.** Since that run, fewer pullers register on a node at once. It was not played again. Reading first rows at the lowest priority was built and dropped, since a long scan would then make imports rescan every table.

**Scenario.** `scenarios/extremes/two-million-shards.yaml`. No small test can show this, since it takes pullers whose processors are really full.
