# If a puller dies while the others cannot reach placement, its streams wait for placement

**Found by** the lab's `scenarios/metadata-outage.yaml`.

**How it showed.** Every puller loses placement and etcd from 4 to 22 s, and one is killed at 14 s. The storage nodes go on resolving. Lag rises until the partition heals, where the scenario allows 5 s. No row was wrong.

**Cause.** The scenario was written when every heir was a hot standby. [One copy became the default](../standby.md#one-copy-by-default) in `23655aa`, before `9d9df55`, and an heir now needs placement twice:

1. It has no routes for shards that it has never followed.
2. No catch-up is trusted before a later read of the GC safepoint, since one from below the safepoint lacks versions and gives no error.

We had guessed only the first. Two trial builds, which were not committed, told them apart. These are single runs, on 10 cores of a busy machine:

| Build | Longest lag |
|---|---|
| `9d9df55` | **8.9 s** |
| `6b33c7a` | **8.7 s** |
| It remembers every route from its start | **8.2 s** |
| And takes the safepoint for 0 while placement is silent, which is unsafe | 0.41 s |
| `6b33c7a` with `--hot-standby` | 0.29 s |

**Open.** Remembered routes are no use alone, and the second wait guards against lost rows. A puller that is cut off cannot see whether the store has collected history meanwhile, as the store still reaches placement.

**The GC hold is no proof.** A hold is only advice: an application that calls the store client's GC sets the safepoint directly, and may do so for the first time during the partition.
Take two runs that differ only in that. The heir hears nothing from placement in either, and its catch-up ends without an error in both. In one it lacks a change. So an heir that sends a watermark in the other sends a wrong one there.

We built the best case for that rule, in which a hold always stands at the last safepoint that was read, and is trusted while placement is silent. The heir went on at once, and claimed history from 100 where the store had collected up to 150, with no gap.
It was dropped. [Second copies](../second-copies.md), which are the default, avoid the wait wherever there is room for them.

**Test.** `feed.TestACatchUpWithoutPlacement` expects the wait, and fails on that trial. Of these, the first fails its `lag` checks, and the second passes:

```sh
bin/fairfeed-lab run scenarios/metadata-outage.yaml --set 'pullers.flags=[--hot-standby=no]'
bin/fairfeed-lab run scenarios/metadata-outage.yaml
```
