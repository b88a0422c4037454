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

Left to try: take the cluster's GC hold as proof for as long as its last renewal lasts. The heir would have to know that the hold is still below its checkpoint, though a keeper beyond the partition may have raised it, or an operator [removed it](lost-etcd-leaves-hold.md).
We chose the wait over that risk. [Second copies](../second-copies.md), which are now the default, avoid it wherever there is room for them.

**Test.** No test asserts a speed. The first fails its `lag` checks, and the second passes:

```sh
bin/fairfeed-lab run scenarios/metadata-outage.yaml --set 'pullers.flags=[--hot-standby=no]'
bin/fairfeed-lab run scenarios/metadata-outage.yaml
```
