# After random faults, streams can take over 30 s to be fresh

**Found by** the history check and the lab's campaigns.

**How it showed.** In the last such runs before `9d9df55`, 38 of 100 history seeds needed over 30 s after the last fault, and up to 99 s. Twenty of 200 overload seeds had a late newcomer. On separate machines, `larkspur-chaos.yaml` had a standing lag of up to 64 s.

**Cause.** In the [late newcomers that were traced](../campaigns.md#newcomers-that-are-late-after-the-faults), the faults had left one node with 33 to 49% of the store, and its scan slots were 82 to 98% busy. Only one of eight was beyond any puller.

Six seeds of the history check were traced on seven cores, with a status every 8 s. There were two causes:

- **The puller's, now fixed.** A poll or a read of history that the node lost [was awaited for up to eight minutes](lost-catch-up-after-refusals.md). That was seed 22018.
- **The store's slots.** The faults leave nearly every shard on one or two nodes, and twenty or thirty snapshots unfinished. [The arithmetic](small-pullers-slow-snapshots.md) is for seeds with two slots a node. Seed 3 has four: it took 8 s here, and up to 33 s on four shared cores.

**Open.** No order of tasks does that work in 30 s, and the status says "waiting for scan slots". In [the latest campaigns](../campaigns.md#after-the-fixes), none of 50 plain seeds was late, and 8 of 50 overload seeds were.
Left to try: up to 4.5 s pass before a late newcomer's pages begin, and those eight missed by 0.1 to 7.6 s.

**With second copies by default.** [A tenth of `larkspur-chaos.yaml`](../scenarios/larkspur-chaos-tenth.yaml) ran for 290 s on four cores, which it fills. No row was wrong. The goal is a standing lag under 20 s.

| Seed | Build | Beside it | Longest lag before the faults | Longest lag | Newcomer live after |
|---|---|---|---|---|---|
| 7411 | `65908855` | A second, small cluster, and at the end a build | 0.4 s | 17.1 s | 282 s, which is 6.6 s past its deadline |
| 2893 | `238f3255` | Small clusters, then builds and tests | 2.2 s | **44.6 s** | 244 s |
| 2893 | Just before `c5cac362` | Nothing | 0.5 s | 19.1 s | 256 s |
| 2893 | With [those behind giving way](../those-behind.md) | Five cores, beside a run of all tests | 0.3 s | 15.7 s | 229 s |

The scan's floor was 101 s. The 17.1 s were two nodes isolated 8 s apart, and then a cut between the consumer and its gateway.
In seed 2893 a node died, and placement a second later, for 6 s. Then one puller froze and was cut off, until 17 s after the first fault.

In the worst run, recoveries then went at 100 to 250 a second for 25 s, where other bursts went at up to 4,000. The store had only five or six catch-ups at a time, and lost second copies took about two fifths of the turns.
The likely cause is that a wait for CPU counts as a slow node: once answers take over 30 ms, [the window](../../docs/internals/scheduler.md#registrations) shrinks to one. That is not proven.
The same four faults alone gave 14.1 s, and 25.0 s beside six busy loops, but there the windows stayed wide and recoveries went at 900 a second.

At full size on 32 cores, with the faults ending at 225 s, `5017cfbb` had a longest lag of under 7 s on seed 1, and 17 s on seed 2.

A subscription that rescans has no watermark until its pages are read. Rescans of 500 shards, at catch-ups of 60 ms, usually cost it 4 s of lag. While two of three pullers died and returned they cost 30 s, and 17 s since `0d9c114f`.

**Test.** No test asserts a speed. These show it. The first reports the time, and does not judge it:

```sh
bin/history --puller-bin bin/fairfeed --extras all --seeds 77001-77100
bin/fairfeed-lab campaign scenarios/overload/campaign.yaml --seeds 82001-82200
bin/fairfeed-lab run scenarios/larkspur-chaos.yaml --set seed=2
bin/fairfeed-lab run journal/scenarios/larkspur-chaos-tenth.yaml
```

**Scenario.** `journal/scenarios/larkspur-chaos-tenth.yaml`. No small test can show this, since it takes minutes of overlapping faults, and only some seeds have it.
