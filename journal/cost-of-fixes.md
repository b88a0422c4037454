# What the fixes for correctness cost

`bin/fairfeed-lab run scenarios/larkspur.yaml`, on an idle machine with 32 AMD EPYC cores. Three runs of each commit, alternating. Every run passed all 15 checks.

| | `9d9df55` | `3a3cb55` |
|---|---|---|
| Lag p99 | 0.502 to 0.506 s | 0.496 to 0.499 s |
| Rows' latency p99 | 23 to 36 ms | 22 to 23 ms |
| Live after, with a floor of 100.8 s | 107.0 to 109.3 s | 107.4 to 107.5 s |
| The pullers' CPU | 929 to 1,006 s | 942 to 957 s |
| A puller's peak memory | 1.2 to 1.7 GiB | 1.3 to 1.6 GiB |

The host disturbed the first run of `9d9df55`, which gave its highest figures for CPU, memory and latency. Against the other two, the fixes take about 2% more CPU.

The sinks' throughput was not measured again. Each Kafka commit has one more round trip, each marker two and about five more requests, and each PostgreSQL commit two more statements. A sink with `schemas=true` that is new to a topic, and has no rows there, reads all of it once.
What a fix costs in availability is on [its page](bugs/README.md). The largest: a crashed Go consumer's successor waits up to 5 s, and an import after a lost etcd sends more copies their rows again.
After a restore of etcd, the store [collects no garbage](bugs/restore-releases-history-of-later-export.md) until an import, or for `--hold-ttl`. The [witnesses](witnesses.md#what-it-costs) take a few small reads and writes, and each update takes one more round trip.
A puller that is cut off from a storage node [is left sooner](bugs/pullers-fail-in-scan.md), so a partition of 1 to 2 s now makes its heirs register its slices.
