# A puller could take a minute to exit after SIGTERM, or never exit

**Found by** the history check (seed 80140, once in about 270 stops), and by independent model-run tests with faults, which saw 34 to 59 s where the manual says 30.

**Cause.** Each step of a stop had its own patience, or none.

| Step | Waited |
|---|---|
| The hand-over | 30 s from its last progress, and its first look counted as progress |
| The heirs' copies of the log | 30 s more |
| The streams | 15 s more |
| The leases, twice | 5 s each |
| The port, some twenty loops and the clients of the store | With no bound |

A failure, such as a restored etcd, was not even reported until every loop had returned.

**Fix.** One clock, in `server.stopInTime`, for pullers, gateways and processes of sinks. Every step tells it of progress. After 23 s with none the drain gives up, and after 30 the process ends whatever it waits for, with its stacks in the log and status 1. That is a crash, which loses nothing.

**Cost.** A stalled hand-over is given up 7 s sooner.

**Not known.** What hung in seed 80140. A second reading of the feed, the log and the port found no cause. The stacks will name it if it comes back.

**No bug.** Pullers had also been seen not to exit after etcd was wiped. They are not meant to: a supervisor would start them on an empty catalog, before anyone had chosen between a restore and an import. The status names both remedies, and SIGTERM then ended one in 0.3 s.

**Tests.** `server.TestAStopEndsWithinItsLimitOfTheLastProgress` and `cluster.TestADrainAdvancesOnlyWhileItsHeirDoes`. With the store and a consumer frozen, a real puller took 33 s, and now takes 24.
