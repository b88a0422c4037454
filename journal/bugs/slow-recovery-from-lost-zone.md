# After a zone is lost in a large scan, streams recover slowly and the scan is late

**Found by** `zone-lost.yaml` at full size, on 32 cores. [Losing a zone](../zones.md#at-full-size) has every run, and what was fixed.

**How it shows.** The zone freezes at 40 s, its shards have new leaders at 62 s, and it wakes at 120 s. No row is wrong. These checks fail:

| Check | Basis | Result | Cause |
|---|---|---|---|
| `lag` from 92 s on | Promise | 4.7, **6.4, 6.5 and 16.6 s,** the last three within 20 s of the waking | Not traced to the end |
| `recovered` by 77 s | Goal | Fresh at 77 to 82 s | Most shards are back by 74 s. The rest go at one node's pace |
| `live` and `drained` | Derived | 98 to 99% scanned at 270 s | Only one node has pages left after 240 s |

**One node inherits twice as much.** The stand-in places no replicas by zone, and gives a shard that has lost all three to the next live node after a random one. In a store of 35,400 shards, the node after the frozen twenty then led 1,187, where the mean is 885.
At full size its pages alone would end at about 202 s. It also serves about 34,000 registrations: for the failover, for the new heirs at 77 s, and for the pullers that wake. Those need 34 s of its slots, and take over 50 at the pace that we saw.

**As the zone wakes,** the machine is 95 to 98% busy for two to four seconds. The streams that lag are those of the pullers which never froze: the woken ones deliver next to nothing then.
Clients' transactions stay open for seconds, and their shards are regrouped and repaired while the woken pullers fill the slots. That chain is an inference from counters and logs.
The run of 16.6 s is the only one with `46f4537f` and `61f6de4e`, and had the busiest host. Nothing rules those changes out as its cause.

**Open.** Left to try:

- The same run on a quiet host, alternating with a build that lacks those two changes.
- A returning puller could register at a standby's pace, since no stream waits for it.
- A push of a long value's lock leaves a gap in its shard. One run counted 190.

No test asserts a speed. This shows it:

```sh
bin/fairfeed-lab run scenarios/zone-lost.yaml
```
