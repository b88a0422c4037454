# Among a million tables, streams can stall for over 5 s

**Found by** the lab's runs with [a million tables](../lab-tables.md#a-million-tables). At first a `create` among them did not return in 200 s, and then a lost puller held streams up for 16 s among 200,000. [Those are mended](../a-million-tables.md), and this remains.

**How it shows.** In one run on 32 quiet cores, which was stopped before its rows were judged, streams stalled for 5.0 and 7.7 s under 100 DDLs a second, and the newcomer's scan stood at 97% for 30 s. On three machines an earlier build lagged by 25 to 100 s.

**Tried.** Since that run, picking a leg's changes, probes and the start's plans no longer pass over all tables, and a new table's shard that misses a round is registered again. Among 300,000 tables lag p99 is then 2.4 s. A million then passed every check, in one run of `78f72da6` on 32 quiet cores: a start of 81 s, a lag p99 of 2.5 s and a longest lag of 3.1 s. That build has not been played on separate machines.

**Open.** The stalls were not traced. Left to try: routes for the keys that streams read before all others.
In `many-tables` the newcomer also took 2.86 times its floor, with the pullers' two cores full.

**Scenario.** `scenarios/extremes/million-tables.yaml`. No small test can show this, since it takes that many tables.
