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

The table's figures for the scan are of `5017cfbb`. [Later runs](#whole-runs-on-an-idle-machine) were live at 244 to 256 s, and drained.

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

## Whole runs on an idle machine

| Build | Host's wait | Longest lag from 92 s | Other promises | Fresh by 77 s | Live by 240 s |
|---|---|---|---|---|---|
| `1ed88b17` | 18 s | 3.9 s | Held | Yes | **244 s** |
| The same | 270 s | 3.9 s | Held | **No,** by 78 s | **255 s** |
| With [a limit on probes](threefold-never-starts.md), which was dropped | 31 s | **5.45 s** | Held | Yes | **249 s** |
| `d366777c`, without it | 153 s | **5.8 s** | Held | Yes | **256 s** |
| `1ed88b17`, alternating with the next | 214 and 7 s | 4.0 and 2.9 s | Held | Yes | **248 and 246 s** |
| `0e1cdafc` | 33 and 13 s | 2.2 and 2.1 s | Held | Yes | **245** and 239 s |

In the first four, each peak came within seven seconds of the waking. For most of those the stand-in's nodes took 15 to 19 cores, two thirds of that in the kernel, and no more than one core was idle for three seconds.
Threads of the nodes that had never frozen, of the pullers and of the consumers then waited for a processor for up to 0.9 s of each second. Before the waking that was 0.2 s at most.
**So the promise failed in two runs of eight.** The cause that we measured is the shared machine. Nothing that was built was aimed at this peak.
The alternating runs show no regression.

With [placement by freshness](../placement.md#at-full-size), one run that was cut to 150 s was fresh 12 s after the election, and reached 4.6 s as the zone woke. Nothing in it was aimed at the order of recoveries.

[With the store in zones](../zones.md#with-the-store-in-zones-on-32-cores), one run in which the lab shared all 32 cores was valid: fresh 14 s after the election, with 3.2 s of lag at most once the zone had woken.
It failed `scan_cap` on the work that waited, which has had a fix since. Eight runs of eight have not been shown.

**Open.** Left to try:

- A shard could keep its registration until it has a slot for the next, when many are regrouped at once.
- A push of a long value's lock leaves a gap in its shard. One run counted 190.
- Substitutes could wait until the survivors have recovered their own shards.
- New second copies could wait at a node that decides when a scan ends.

No test asserts a speed. This shows it:

```sh
bin/fairfeed-lab run scenarios/zone-lost.yaml
```

**Scenario.** `scenarios/zone-lost.yaml`. No small test can show this, since it is the real time that a third of a large store's registrations take.
