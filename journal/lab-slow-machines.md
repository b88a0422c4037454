# Slow machines and zones in the lab

## How to make a machine slow

The faults had been played by a script that needed root, cgroups, `nft` and `strace`. A scenario must play wherever the lab does, and leave nothing behind after a SIGKILL.

| Fault | Chosen | Not chosen |
|---|---|---|
| A share of the CPU | SIGSTOP once a period's allowance is used, as a quota does. An overrun is owed, so the mean holds on a busy machine | A cgroup needs root, differs between its two versions, and outlives a killed lab |
| Rivals | Processes on the puller's cores that each use a set share | `cpu_rivals` can take only a half, two thirds and so on |
| A thin or lossy path | Real packets, through the TUN line that already added delay | Many kernels lack netem. A proxy's stalls never reach the puller's TCP |
| A slow etcd | seccomp hands each `fsync` to the lab, which lets it go on late | etcd has no hook for its log. Delaying requests would miss that it commits in batches |

A stopped process is not seen to wait for a core, and no counter says that it was throttled. So a puller can tell only by its outcome, as on a slow host.
The history check has no network namespace, so its paths are thin and lossy only at its proxies: a lost packet is a stall of 200 ms.
No slow fault excuses `scan_cap`, or a replaced consumer that is still served.

| Run, on four busy cores | Result |
|---|---|
| `slow/etcd.yaml` | Running streams lagged 44.5 s, and the restarted consumer was 18.8 s behind 14 s after it came back. That is the collapse that `strace` had shown |
| `slow/campaign.yaml`, seeds 1 to 4 | No wrong row. Seed 1 failed `no_silent_stall`: a stream waited for "a puller to confirm that no other consumer has taken over", and named no cause |
| The history check with `slow`, seeds 1 to 3 | Passed, and was fresh within 11.3 s |

## How to count what crosses zones

| Option | Verdict |
|---|---|
| The pullers' metrics | No. They are under test |
| Sampling the kernel's counters for each socket | Free, but it loses the last bytes of each short connection, and must look into each puller's namespace |
| Counters in `nft` | Exact, but needs root and an address for each zone |
| **A proxy on each link that crosses, and the consumers' own sockets** | Chosen: exact, and the lab had both. It copies every byte once more, so compare runs with zones only to each other |

| | With the store | Among pullers | With consumers | In all |
|---|---|---|---|---|
| The arithmetic, for changes of 180 bytes | 4.0 | | 3.7 | 7.7 |
| The same with the newcomer, over the 165 bytes of a key and its value | 4.4 | 0.4 | 4.1 | 8.9 |
| `larkspur-zones` at a fiftieth of its size, whole | 3.98 | 0.58 | 4.46 | **9.0** |
| At full size for 40 s, before the newcomer takes changes | 3.93 | 0.49 | 3.71 | **8.1** |

So the arithmetic holds. It left out the newcomer's changes, and counted framing in a change's size. Of the pages' bytes, 65% and 68% crossed.

## Today's figures at full size

Each is one run on 32 cores. These were cut short, so no newcomer went live. The host withheld 3.4% in the first, and under 1% in the others. No row was wrong.

| Scenario | Cut to | Lag p99 | The lab's 20 cores, busiest 5 s |
|---|---|---|---|
| `larkspur-zones` | 40 s | 2.3 s | 78% |
| `slow/rivals` | 30 s | 2.0 s | 69% |
| `slow/lossy-puller`, at 10% | 45 s | 4.1 s | 73% |
| `slow/starved-puller`, at 0.83 of the 2.09 cores that it used | 50 s | 21.6 s, and rising | 71% |
| `million-changes` | 50 s | 18.6 s, and rising | 96%, so **invalid**. The store held 8 GB and the checker 11 |
| `many-tables` | | The 300 subscriptions were not all created in 75 s | 31% |

`million-tables`, `pullers-fail-tables`, `slow/thin-path` and `slow/threefold-uneven` have been played only scaled down.

Earlier runs met a busy host. **It withheld 17 to 36% of the cores, so the lab called each invalid.** The three that started had no wrong row.
The stand-in's own work on CPU and memory was not yet in that build.

| Scenario | Withheld | Result |
|---|---|---|
| `larkspur-zones` | 36% | Started in 20 s, and collapsed 20 s in: lag p99 149 s. `zone_crossings` was 6.8, which is low because half of the rows were never delivered |
| `million-changes`, cut to 80 s | 26% | 1.1 s of lag until the burst, and 51 s at the end. The lab's 20 cores were full at 74 s, and it held 61 GB |
| `two-million-shards` | About 30% | Not started in 200 s |
| `hot-range` | About 21% | Not started in 130 s |
| `burst-then-collapse` | 21% | Never fresh: 50 s of lag at the end. The lab's 14 cores were 63% busy at most |
| `start-never-ends` | About 17% | Not started in 65 s |
