# After a zone is lost in a large scan, streams recover slowly and the scan is late

**Found by** `zone-lost.yaml` at full size, on 32 cores. [Losing a zone](../zones.md#at-full-size) has every run, and what was fixed.

**How it shows.** The zone freezes at 40 s, its shards have new leaders at 62 s, and it wakes at 120 s. No row is wrong. These checks fail:

| Check | Basis | Result | Cause |
|---|---|---|---|
| `lag` from 92 s on | Promise | In a shorter copy, 2.3 and 2.7 s on a quiet host, and **5.3 s** on a starved one. Earlier builds had up to **16.6 s** | The waking fills the machine's processors |
| `recovered` by 77 s | Goal | In that copy, fresh 15 to 18 s after the election, where 15 are allowed | Most shards are back within 12 s. The rest go at one node's pace |
| `live` and `drained` | Derived | 98 to 99% scanned at 270 s | Only one node has pages left after 240 s |

**One node inherits twice as much.** The stand-in places no replicas by zone, and gives a shard that has lost all three to the next live node after a random one. In a store of 35,400 shards, the node after the frozen twenty then led 1,187, where the mean is 885.
At full size its pages alone would end at about 202 s. It also serves about 34,000 registrations: for the failover, for the new heirs at 77 s, and for the pullers that wake. Those need 34 s of its slots, and take over 50 at the pace that we saw.

The scan's figures are of `5017cfbb`: the whole scenario has not been run since.

**As the zone wakes,** its nodes and pullers share the machine with those that never froze, and [fill it for one to five seconds](../zones.md#the-lag-as-the-zone-wakes).
Two things prolong the lag where processors are short. Clients' transactions stay open, and their shards wait to be regrouped. And a piece whose puller is silent for 1.5 s may move to one that is not ready.

**With [crowding](../crowding.md),** one whole run was fresh by 77 s, and its newcomer was live at 251 s. Its lag still reached **6.3 s** as the zone woke, and a run of the shorter copy **5.1 s.** The host kept the processors waiting for 60 and 113 s in all.
In the second, the machine was 93 to 96% busy for four seconds from the waking, and the kernel's share went from 16% to 48%. Every subscription that we sampled peaked then, at 2.6 to 5.1 s, and all were fresh three seconds later.
A tenth of the size, on eight cores with room to spare, peaked at 1.8 s. So the shared machine is the likely cause, but only separate ones could prove it.

**What fills the machine** is the stand-in. For four to six seconds from the waking, its twenty woken nodes took 10 to 16 of the 32 cores, three quarters of that in the kernel, while free memory fell by 12 GB. That is about what they owe their old streams.
Under 5% of the machine was idle for most of that time. The two woken pullers took one or two cores each, and the four others no more than that, of the three that they may use. No sync took over 10 ms.

| Run, with [the fixes for a waking puller](pullers-fail-in-scan.md#three-peaks-traced) | Host's wait | Idle before the waking | Longest lag from 92 s | Fresh by 77 s |
|---|---|---|---|---|
| Whole | 579 s | 29% | **10.4 s** | **No** |
| Cut to 142 s | 5 s | 48% | 3.2 s | Yes |

In the first, lag went on rising for some seconds after the nodes had calmed, which was not traced, and the newcomer was not live at 270 s.

**Open.** Left to try, though none would free those cores:

- A shard could keep its registration until it has a slot for the next, when many are regrouped at once.
- A push of a long value's lock leaves a gap in its shard. One run counted 190.
- New second copies could wait at a node that decides when a scan ends.

No test asserts a speed. This shows it:

```sh
bin/fairfeed-lab run scenarios/zone-lost.yaml
```

**Scenario.** `scenarios/zone-lost.yaml`. No small test can show this, since it is the real time that a third of a large store's registrations take.
