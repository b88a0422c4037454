# The baseline

Commit `fe57433`, tagged `baseline`, is the first that runs Larkspur's job on one puller. Later versions are
measured against it; the current comparison is in [docs/performance.md](../docs/performance.md).

```sh
bin/fairfeed-lab run scenarios/larkspur.yaml --set pullers.count=1 --set pullers.cores=8 \
    --set pullers.memory_gib=8 --basis promise,derived
```

One run, on a 32-core AMD EPYC virtual machine that other work kept at a load average of 60 to 100. The figures
are therefore an upper bound on what this commit costs. It exited 0. The programs were built from the working tree four
minutes before the commit, which adds only changes to status text and to how huge pages are asked for.

| Figure | Value | Goal |
|---|---|---|
| Rows checked | 557,869,956, with no violation and no duplicate | |
| Lag p99 of the worst standing subscription, 10 s to 130 s | 1.02 s | 0.75 s |
| Lag, maximum | 1.70 s | 1.5 s |
| Lag above the store's own, p99 | 0.78 s | 0.4 s |
| Row latency p99 | 426 ms | 50 ms |
| Go-live | 146 s, 1.45 times the scan floor of 100.8 s | 1.2 times |
| Puller CPU, cold start included | 1,037 s | |
| Puller memory, peak | 3.8 GiB | |
| Cold start: 500,000 shards registered and caught up | about 30 s | |

The scan itself ended 120 s after creation. The other 26 s went on replay: 120 s of changes did not fit the 6 GiB
disk, so the last slices read theirs from the store.

Earlier builds failed this command. [feed-concurrency.md](feed-concurrency.md) says why.
