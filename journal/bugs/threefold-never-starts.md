# Three pullers are slow to start and to scan at three times Larkspur

**Found by** `fairfeed-lab run scenarios/threefold.yaml`.

**How it shows.** With 1.5 million shards, the subscriptions do not become live.

**Cause.** The load is beyond three pullers on one machine of 32 cores. In the first half minute the stand-in took 11 to 17 cores, the consumers up to 8 and each puller about 3, with 4 idle.
Live changes alone took 2.6 to 2.9 cores of each puller, 72 to 92% of what it could get, which leaves no room for the catch-ups of a start. At 40 to 50 s `cluster status` said "Too small", and in the one that we kept whole it asked for five pullers.
Of two runs, one was 148 s behind when the lab's process was killed, probably for want of memory, and the other was cut short at 100 s.

**A cluster of this size that has fallen behind did not recover.** In [a variant](../scenarios/threefold-for-a-minute.yaml) the writes start at a third, rise to the whole for 50 s (60 s in the first run), and fall back. A third takes 1.5 cores of each puller.

| Build | Host's wait | Lag when the writes fall | 60 to 65 s later |
|---|---|---|---|
| `4972d7fa` | 93 s | Not recorded | **112 s, and rising.** The lab was killed |
| The same | 183 s | About 45 s | **103 s, and rising.** The lab was killed |
| One probe asks the feed at a time, and inspections stop with their callers | 587 s | About 41 s | **106 s, and rising.** Every row that came was right |
| Two probes at a time, inspections stop, and heartbeats do not wait for the feed | 4 s | 1 s | 1 s. Its longest lag was 2.7 s |

The last run never fell behind, so it says nothing of those changes. It does show that a quiet machine can just carry the whole load, once it has started. In the others the lab's own memory may have slowed everything.

What we saw in the runs that stayed behind:

- **Everything queues for the feed's mutex.** Probes held it for 85% of the time that others waited. Dozens of inspections, whose callers had left after a second, waited there too, and over a hundred of the nodes' readers.
- **So the status goes wrong.** From about 80 s on it often called all three pullers unreachable, and gave no verdict on their size. With the probes limited, it said "Too small" each time, though one or two still did not answer.
- **Pullers take on each other's keys.** They came to follow up to 850,000 shards in place of 500,000, with 400,000 registrations queued. Readers probably leave a puller whose heartbeats wait for that mutex.

**Partly fixed.** An inspection stops once its caller has gone. `puller.TestAnInspectionStopsWhenItsCallerHasGone` holds that; what it gains alone was not measured.

The limit on probes was dropped. It brought no recovery, and the one run of [a lost zone](slow-recovery-from-lost-zone.md#whole-runs-on-an-idle-machine) that had it failed. So did a later one without it.

**The loops above are [gone](../being-late.md).** These starts had 32 EPYC cores, of which the pullers had 12 to themselves.

| Build | Scenario | The host withheld | Result |
|---|---|---|---|
| With turns | `threefold` | Under 1% | Not started in 110 s |
| With turns | `extremes/two-million-shards` | Under 1% | Not started in 70 s |
| And fewer blocks, and windows that hold | `threefold` | **About a quarter** | Not started in 65 s. One puller had 416,000 of 554,000 shards live at 29 s, and 516,000 at 63 s |
| The same | `extremes/two-million-shards` | **About a quarter** | That puller's shards were all live at 43 s, but a consumer was still reading history at 65 s |

In the last, second copies were looked up before keys that streams awaited, which is mended. Slices also moved during the start, and a newcomer then has to read from the store what its new owner lacks. That was not traced.

On `215f9ba2` and a quiet host, one run started in 20.7 s. Its lag p99 was 5.6 s, and the newcomer took 1.79 times its floor.

**Open.** [A start no longer turns its backlog into reads of the store](../starts.md). On `294b1cc7` and a quiet host, one run started in 21.8 s and kept its promises, with a lag p99 of 3.9 s. All of that lag came from second copies that were taken up, and did not fit.
On a host that slowed each core by a third, a slightly earlier build took 158 s to start, and then lagged 16 s. Live changes there left an eighth of the cores.

On `8deb2f83` and a quiet host, one run with seed 6107 started in **43.9 s**, which was not traced. Its lag p99 was 2.1 s, and the newcomer took 1.57 times its floor.
The lab's cores were full for a while, so that run is invalid, and 100.7 ms of work waited at one node, where the scan cap allows 100. So the start ends, but the bug stays open.

The long starts [came with second copies that did not fit](second-copies-register-unpaced.md). With those paced, one valid run of `ed7044e1` started in 34 s, lagged **7.1 s** in the scan, and its newcomer was 4 s late.
A [further change](../next-limit.md#second-copies-or-the-scan) keeps such copies out of that scan. Live changes take 2.4 of each puller's four cores, so the scan stays short of CPU.

**Scenario.** `scenarios/threefold.yaml`. No small test can show this, since it takes 1.5 million shards.
