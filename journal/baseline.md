# The baseline

Commit `fe57433`, tagged `baseline`, is the first that runs Larkspur's job on one puller. Later versions are
measured against it; one comparison is in [measurements.md](measurements.md#against-the-baseline).

```sh
bin/fairfeed-lab run scenarios/larkspur.yaml --set pullers.count=1 --set pullers.cores=8 \
    --set pullers.memory_gib=8 --basis promise,derived
```

One run of that commit, with its own lab, on a 32-core AMD EPYC virtual machine that ran little else. It exited 0.

| Figure | Value | Goal |
|---|---|---|
| Rows checked | 519,746,687, with no violation and no duplicate | |
| Lag p99 of the worst standing subscription, 10 s to 130 s | 0.74 s | 0.75 s |
| Lag, maximum | 1.00 s | 1.5 s |
| Lag above the store's own, p99 | 0.51 s | 0.4 s |
| Row latency p99 | 123 ms | 50 ms |
| Go-live | 124 s, 1.23 times the scan floor of 100.8 s | 1.2 times |
| Puller CPU, cold start included | 862 s | |
| Puller memory, peak | 3.6 GiB | |

The very first pass was a build from four minutes before that commit, at a load average of 60 to 100: lag p99 1.02 s, rows in 426 ms,
and go-live in 146 s. Its scan took 120 s, whose changes did not fit the 6 GiB disk, so the last slices read theirs from the store.

Earlier builds failed this command. [feed-concurrency.md](feed-concurrency.md) says why.
