# Two million shards on 16 cores lag up to 7 s when a lost puller returns

**Found by** the lab, [on separate machines](../separate-machines.md#two-million-shards-and-a-lost-zone). No run has been valid: the mass return fills the lab's cores on one machine, and the hosts of separate ones withheld up to 10% at best.

**How it shows.** In that best run the healthy subscriptions stayed under 2 s through the scan's start, the kill and the mass return. After the empty puller came back their lag reached 7.3 s, for a p99 of 6.5 s.
The newcomer was not live by 220 s, and the lab did not confirm nine claims of a full CPU. On one machine the p99 was 3.6 and 4.3 s, and the newcomer was in time. No row is wrong.

**Cause.** With real packets the pullers want three of their four cores before any fault. The peak came as slices moved off one that was short of CPU, soon after the hand-back, and was not traced further.

**Partly fixed.** [Second copies are paced](second-copies-register-unpaced.md), and the peak as the scan began did not come back. [The journal](../next-limit.md) has every run.

**Open.** A move's registrations are not paced by the CPU. Each puller also reads the first row of every table, and here all 500 begin on one node, which can end its scan up to 15 s after the others.
Reading those at the lowest priority was built and dropped, since a long scan would then make imports rescan every table.

**Scenario.** `scenarios/extremes/two-million-shards.yaml`. No small test can show this, since it takes pullers whose processors are really full.
