# Pullers that fail during a scan take lag past 5 s

**Found by** an independent model-run test with the lab.

**How it showed.** In the main job, one puller freezes, one is cut off and one is killed while the scan runs. On 32 cores, `9d9df55` had a standing lag p99 of **6.3 s** in one run. No row was wrong. The p99 allows about a second above 5 s in all.

**Cause.** A shard then had [one copy by default](../standby.md), so the heirs must notice the fault and then register a third of the store. Noticing took 1.5 s for a freeze, and 2 s for a partition.
Registering takes 2 to 2.5 s at a quarter of the size, where the nodes' slots bound it. At full size it takes about 3 s, and the heirs' four processors are full.

**Partly fixed.** A cut-off puller was left only after a second of silence, and another in case the heir was about to lose that node too. Now a puller stops vouching for a node after one missed round, and names it after half of its patience.
So a node that stops is disowned everywhere before it is named anywhere, and a leg need wait only 0.4 s more. The price is that a partition of 1 to 2 s now moves slices.

These are the longest lags, with the faults closer together. The quarter had 10 cores of a busy machine.

| Build | Size | Frozen | Cut off |
|---|---|---|---|
| Before | Quarter | 4.6 s | 4.6 s |
| With the fix (`def7ed4`) | Quarter | 4.4 s | 3.6 s |
| Before | Full | 6.9 (disturbed), 4.9, 5.5, 4.8 s | 7.4, 5.8, 5.7, 5.9 s |
| Before, with no scan | Full | 4.5 s | 5.4 s |
| Before, with standbys | Full | 1.3 s, and 4.5 s through a gateway | 1.5 s |
| With the fix | Full, somewhat disturbed | 5.2, 5.4 s | 5.7, 5.6 s |
| And 8,192 routes to a look-up | The same | 5.3, 5.5 s | 4.8, 4.6 s |
| Or the next look-up made ahead | The same | 5.4, 4.9 s | 5.0, 4.7 s |

At first neither change to the look-ups was kept, since they seemed to leave the freeze as it was. A larger one must also still fit its 2 s on a slow link.
A freeze cannot be noticed much sooner, since a sound leg may be silent for 1.25 s. Standbys were not made the default: they [broke other promises](../standby.md#one-copy-by-default) on separate machines.

The whole scenario failed each time. In all but the last run, the host kept some of its 32 processors waiting:

| Build | Seed | Processors kept waiting, on average | Lag p99 |
|---|---|---|---|
| Before (`086e33d`) | 8213 | 7.7 | **12.4 s**, and it did not drain |
| `def7ed4` | 8213 | 9.4 | **59 s**, and it did not drain |
| `def7ed4` | 71 | 3.1 | **5.4 s** |
| `def7ed4` | 72 | 6.8 | **9.9 s** |
| `def7ed4` | 8213 | 0.1 | **5.5 s**: the freeze cost 6.3 s, the partition 5.7 and the kill 3.5 |

In the run of 59 s, some watermark stood still from the partition until 69 s later. That was not traced, and nothing rules out the earlier move as its cause.
The quarter on five cores falls behind with either build. Side by side, the longest lag was 37 and 54 s before the fix, and 47 and 54 s with it.
Elsewhere the fix did no harm. `cases/faults-on-full-links.yaml` on 8 cores had a longest lag of 13.8 s before and 12.3 s after, and no slice moved in `brief-outages.yaml`. In `larkspur-faults.yaml` the partition cost 4.3 and 3.9 s, where `9d9df55` had 5.7.

**Look-ups made ahead.** That first judgement rested on disturbed runs, and was wrong. The router asked for 2,048 routes, used them, and only then asked again, so the heirs' registration waited for about 40 round trips each.
It now asks for the next routes while it uses the last. These runs of the whole scenario alternated on a machine of 32 cores that ran nothing else:

| Seed | Build | Processors kept waiting | Lag p99 | Frozen | Cut off | Killed |
|---|---|---|---|---|---|---|
| 8213 | `e3ce2b2` | 0.1 | **5.02 s** | 5.3 s | 5.6 s | 3.5 s |
| 8213 | Ahead | 3.4 | **6.3 s** | 6.2 s | 7.3 s | 3.8 s |
| 73 | `e3ce2b2` | 0.2 | 4.6 s | 5.1 s | 4.9 s | 3.3 s |
| 73 | Ahead | 0.0 | 3.9 s | 4.8 s | 4.4 s | 2.2 s |
| 74 | `e3ce2b2` | 0.5 | 4.8 s | 5.7 s | 5.0 s | 3.2 s |
| 74 | Ahead | 0.1 | 4.1 s | 4.5 s | 4.7 s | 2.7 s |

Every other check held in all six, and lag was under 1.1 s between the faults.

**Second copies.** They are [now the default](../second-copies.md#the-main-job). At TiKV's timings the p99 of `pullers-fail.yaml` is then 3.1 to 3.9 s on a quiet machine.
Those runs do not cover the scenario below, whose faults last longer and whose store resolves five times as often.

**Open.** In two runs in which the host kept four to five processors waiting, it was 4.3 and **16.9 s**. The second was not traced.

With second copies and [crowding](../crowding.md), the scenario below passed its one run on 32 quiet cores, with a p99 of 3.0 s. It was not played on a starved machine.

**Tests.** `feed.TestTheNextRoutesAreAskedForWhileTheLastAreUsed`, `feed.TestAQuietNodeIsListedAndThenNamedBeforeItIsDoubted`, `feed.TestAQuietNodeIsListedWhilePlacementIsAway` and `merge.TestALegLeavesACutOffPullerSoonerForOneThatHearsItsNode` hold the fix. No test asserts a speed. This fails its `lag` check on a machine that is short of CPU:

```sh
bin/fairfeed-lab run scenarios/known/pullers-fail-in-scan.yaml
```

## A stall of the shared disk

`pullers-fail.yaml` no longer passes every time. These are its runs on four machines of 32 cores that ran nothing else; [one more](../crowding.md#the-main-job) failed on a starved host. Those on machine D were cut to 116 s.

| Machine | Seed | Build | Host's wait | Lag p99 | Longest lag from 100 to 110 s |
|---|---|---|---|---|---|
| A | 53103 | With crowding | 5 s | **8.4 s** | Not recorded |
| B | 53103 | `48125e27` | 245 s | 4.5 s | 1.6 s |
| B | 53103 | With crowding | 118 s | 3.7 s | 2.3 s |
| C | 53104, 53105, 53106 | And [two rules that were dropped](../crowding.md#what-we-guessed-wrong) | 24, 7, 15 s | **6.7,** 4.2, 4.97 s | 7.2, 4.6, 6.1 s |
| D | 53104 | `48125e27`, twice | 1,428 and 1,318 s | **8.8** and 4.3 s | 9.4 and 1.7 s |
| D | 53104 | With crowding | 1,130 s | **8.0 s** | 8.8 s |
| D | 53104 | The same, with every process's files in memory | 1,443 s | **5.4 s** | 1.3 s |

The peak comes about ten seconds after the kill, and is worst for the subscriptions that have the store's clients' keys. In D's two runs that had it, three to six processes were blocked on the disk for as long as it lasted; in the other two, at most one was.
Calls to etcd and to the nodes timed out meanwhile, transactions outlived their locks, and 1,600 to 2,000 shards were regrouped.
So the stand-in itself stalls, probably because the pullers' logs saturate the one disk that all share. Whether `f4bab5e9` writes less, or only met quicker disks, was not measured.

The last run's worst stream is merged by the puller that freezes. That freeze cost it 4.8 to 5.0 s on machine C, which leaves no slack, and was not traced.

The release fails too. With seed 53201, in turn on one idle machine, the lag p99 was 4.4, **8.0** and **5.9** s for `f4bab5e9`, and 4.2, **6.6** and **8.1** s for `27a604b1`. The host's wait was under 20 s in all but the first. The disk was not watched.

## Three peaks, traced

On 32 idle cores we sampled the lag, the dirty pages, the disk and each process's CPU every second, and timed a small `fsync` of our own.

**The kernel wrote the logs all at once.** They grow by 150 MB a second during the scan, and this machine lets dirty pages stand until they are a tenth of its memory.
That came at 96 s, by chance soon after the kill. It then wrote 10 GB in five seconds, a sync took 186 ms in place of 3, and lag reached 3.0 s. That disk took 3 GB a second; that slower ones made the earlier peaks of 6 to 9 s is an inference.
Scratch files are now written back a second after they grow, 4 MiB at a time. A first trial had the writers wait for that. It worked too, but a burst could then no longer outrun a slow disk.
We had also suspected the deletion of the killed puller's log, which delayed no sync. The price is that files which live over a second now always reach the disk: 16 GB in 136 s, where it was 12.

**A puller that woke took its heirs' slots.** We had not suspected this. It reads 12 s of backlog, meets the splits and moves in it, and registers those shards. Each catch-up holds a slot until the rest of the backlog is read.
The heirs' own recoveries waited up to 2.4 s, and most subscriptions lagged. Now shards that no leg reads are not registered while their stream drains. The first form of that rule put off [those that are read too](#a-run-that-failed-beside-the-fix).

**The plain stream pays mostly its consumer's own wait.** It is a second behind when its puller freezes, waits 3 s for a heartbeat, and rests 0.2 s. So it reaches the next puller 4.2 to 4.3 s behind.
That one sends rows within 10 ms, leaves the frozen owner after 50 ms, and has sent the rest within 0.4 to 0.9 s. Nothing was changed. This peak alone makes a p99 of 3.6 to 3.9 s.

| Build | Length | Seed | Host's wait | Slowest sync | Lag p99 | Longest lag: freeze | Waking | 92 to 112 s |
|---|---|---|---|---|---|---|---|---|
| `7c657011` | 136 s | 53201 | 66 s | **190 ms** | 4.1 s | 5.2 s | **3.9 s** | **3.0 s** |
| Writers wait for writeback | 136 s | 53201 | 222 s | 10 ms | 3.8 s | 4.9 s | 2.2 s | 1.8 s |
| Writeback behind them | 45 s | 53201, 53202, 53203 | 132, 32, 13 s | 10 ms | | 4.9, 4.7, 4.7 s | **4.0,** 2.0, 2.1 s | |
| And no registration in a drain | Whole | 53201, 53301, 53302 | 159, 38, 12 s | 10, 10, 60 ms | 3.9, 3.7, 3.6 s | 4.96, 4.7, 4.7 s | 1.3, 1.3, 1.3 s | 1.9, 1.8, 1.9 s |

One more short run, and one of `zone-lost`, failed because a line of our tracing panicked on short subscription names.

**Tests.** `scratch.TestFilesLeaveNoDirtyPagesToTheKernel` and `feed.TestAStreamThatDrainsAfterAPauseTakesNoSlotOfItsNode`. The bug stays open for pullers that are short of CPU, which were not tried again.

### A run that failed beside the fix

The table's whole runs had the rule's first form. With the final one, a run of 45 s on seed 53201 peaked at 4.6 s in the freeze and 1.3 s at the waking. These are the other scenarios, on three machines:

| Scenario | Rule | Host's wait | Lag p99 |
|---|---|---|---|
| `larkspur`, seed 53303 | First form | 1,838 s | 1.08 s |
| `scan-stalls-quiet-shards` | First form | 1,422 s | **Invalid:** it passed its wall limit |
| The same | First form | 37 s | **13.5 s** |
| The same | Neither fix | 2 s | 2.15 s |
| The same, twice | Final | 21 and 38 s | 2.04 and 2.02 s |

In the run of 13.5 s, the plain stream fell behind before the scan began and had caught up by 30 s. The median subscription stayed at 1.6 s.
We narrowed the rule for that, but it may not have been the cause: in the last two runs no registration met a drain at all. So that failure is not traced.

**On tables,** one run of `scenarios/pullers-fail-tables.yaml` on `215f9ba2` and a quiet host had a lag p99 of 3.3 s. But the newcomer went live only at 220 s, which is 2.09 times its floor, the run did not drain, and 687,000 feeds were opened. [Its backlog outlasts the logs](../placement.md#why-pullers-fail-tables-opened-687000-feeds). A later run opened 449,000, and was as late.
[That is fixed](../lost-backlogs.md): two runs were live at 1.61 and 1.64 times the floor, with a lag p99 of 2.8 s.

**Scenario.** `scenarios/known/pullers-fail-in-scan.yaml`. No small test can show this, since it takes heirs whose processors or disk are really full.
