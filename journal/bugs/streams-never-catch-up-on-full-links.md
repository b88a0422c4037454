# With faults on nearly full links and little CPU, streams never catch up

**Found by** the lab's `cases/faults-on-full-links.yaml`, and again by an independent model-run test.

**How it showed.** On four cores, streams of `9d9df55` never catch up. On eight, the longest lag is 13 s. No row was wrong.

**Cause.** Four cores cannot do that work, and the lab takes most of them. These are cores in use, by `/proc`, in single runs of `a9af0cd` and `51877ea` on four cores of a busy machine:

| | The lab's links and consumers | The stand-in | All three pullers | Sum | Longest lag |
|---|---|---|---|---|---|
| With no fault and no scan | 1.4 | 1.0 | 1.0 | **3.5** | 1.1 s |
| The scenario | 1.3 | 1.3 | 1.2 | **3.8** | 260 s |

So live changes alone take 87% of the processors, where [the sizing rule](../../docs/operating.md#sizing) allows 70%. The pullers get 1.2 cores of the six that the scenario gives them.
In each minute two kills and a freeze move a third of the 100,000 shards each, and each puller that returns takes its third back. At 115 s into a second run, 77,000 registrations were queued, and at 165 s 70,000.

We had guessed that the scan took the room. It had 2.5 million of the 120 million rows that were sent, so stopping it would not help.

[Crowding](../crowding.md) does not help here, since there are only 25 subscriptions. In one more run on four cores, lag was 215 s at 235 s.

**What the status says.** Twice in mid-run, `cluster status` said "Sizing: Too small", and the subscriptions named the shards that were queued or the link that was full. [One figure was far off](false-statuses-under-overload.md).

**It catches up when the load allows.** In [a longer form](../scenarios/full-links-then-less-load.yaml) the writes fall to a quarter at 240 s, after the last fault. On four cores of a busy machine, `1ed88b17` was up to 190 s behind by then, and the pullers' outbound links were often full too.
The Go consumers were fresh 55 s later. The last plain stream was fresh after 100 s, having been 279 s behind, and the scan was live by 480 s. All 173 million rows were right.

**With [those behind giving way](../those-behind.md),** one run on five cores was fresh again between the faults, and for its last 50 s. The highest lag in its samples, 5 s apart, was 25 s, and was not traced.
That run was stopped just after its timeline, so its rows were not judged. Four cores were not tried again.

**Open.** No puller catches up without room to do it in. [Earlier designs](../registration-window.md#bound-the-pages-not-the-window) were tried on four cores, and the best still fell 60 s behind. Leave links and processors the room that the manual asks for.

**Test.** No test asserts a speed. This shows it:

```sh
taskset -c 0-3 bin/fairfeed-lab run scenarios/cases/faults-on-full-links.yaml
```

**Scenario.** `scenarios/cases/faults-on-full-links.yaml`. No small test can show this, since it takes processors that are really full.
