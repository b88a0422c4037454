# A new scan makes standing subscriptions late where pullers lack CPU

**Found by** an independent model-run test of the promises of time.

**How it showed.** Three small pullers kept everyone at about 1.4 s until a scan was accepted. Lag p99 was then 6.0 s, with no fault. A longer form [never recovered](overloaded-cluster-never-recovers.md).

**Cause.** The scan was never slowed. Bulk work was limited only in bytes, and always got 4 MiB a second for each core. These shards have two rows, so that is about 10,000 pages, and a page costs about 0.1 ms.
With bulk work at its floor, the puller took the queue for an overload of live changes. It gave up its second copies, and slices were moved to a puller that was as full, which had to register them.

**Fix.** For the processors, each of a newcomer's reads counts as at least 32 KiB. The floor is then 128 pages a second for each core. An established stream's history is still counted only in bytes, since its lag is what is promised.

**Measurements.** Each figure is one run's lag p99. [The third](../scenarios/scan-stalls-third.yaml) had eight cores of a busy machine, where live work alone takes 60 to 70% of each puller's core. The full size did not finish its cold start there.

| Build | Full size, on 32 cores | A third | Pages read in the third |
|---|---|---|---|
| `48125e27` | 2.8 s | 3.6 and 3.4 s | 107,000 and 224,000 |
| This fix alone, beside a compiler and a profiler | | **7.4 s** | 17,000 |
| And [crowding](../crowding.md) | 2.3 s | 3.2 and 3.6 s | 23,000 in the first |

The last run also had [two rules that were dropped](../crowding.md#what-we-guessed-wrong). A later one at full size [was invalid](../crowding.md#the-main-job).

**The 6.0 s did not come back with the old build, so these runs do not show that it is gone.** They show that the scan now gives way.

On 32 idle cores, `1ed88b17` later passed the full size with a p99 of 2.1 s, and so did a build with [a limit on probes](threefold-never-starts.md). `d366777c` passed with 2.3 s. In the first, the pullers' cores were full for most of the scan.
[The run of 13.5 s](pullers-fail-in-scan.md#a-run-that-failed-beside-the-fix) did not come back, and is still not traced.

**Cost.** Where live work leaves almost nothing, such a scan is five to ten times slower. At full size both builds read 1.1 million pages, and `larkspur.yaml` went live in 108.4 s against 108.8.

**Open.** The peaks that are left come with collections of the heap. Each takes about a second on one core, and twice in one run a second began as soon as the first had ended. `collectGarbage` probably asked for one while the runtime's own was under way.
At full size all three pullers still gave up their second copies.

Since [readers take turns](../being-late.md), only [a third of it](../scenarios/scan-then-overload.yaml) has been played, twice, on six cores beside a test suite. The longest lag during the scan was 3.2 and 3.5 s until a node died, though the writes doubled meanwhile. The full size was not run.

**Test.** `TestAScanOfTinyShardsIsHeldToWhatTheProcessorsCanSpare` in `internal/schedule/headroom`, and `fairfeed-lab run scenarios/known/scan-stalls-quiet-shards.yaml`.

**Scenario.** `scenarios/known/scan-stalls-quiet-shards.yaml`. No small test can show this, since it takes processors that are really full, and a large heap.
