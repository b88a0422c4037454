# After random faults, streams can take over 30 s to be fresh

**Found by** the history check and the lab's campaigns.

**How it showed.** In the last such runs before `9d9df55`, 38 of 100 history seeds needed over 30 s after the last fault, and up to 99 s. Twenty of 200 overload seeds had a late newcomer. On separate machines, `larkspur-chaos.yaml` had a standing lag of up to 64 s.

**Cause.** In the [late newcomers that were traced](../campaigns.md#newcomers-that-are-late-after-the-faults), the faults had left one node with 33 to 49% of the store, and its scan slots were 82 to 98% busy. Only one of eight was beyond any puller.

Six seeds of the history check were traced on seven cores, with a status every 8 s. There were two causes:

- **The puller's, now fixed.** A poll or a read of history that the node lost [was awaited for up to eight minutes](lost-catch-up-after-refusals.md). That was seed 22018.
- **The store's slots.** The faults leave nearly every shard on one or two nodes, and twenty or thirty snapshots unfinished. [The arithmetic](small-pullers-slow-snapshots.md) is for seeds with two slots a node. Seed 3 has four: it took 8 s here, and up to 33 s on four shared cores.

**Open.** No order of tasks does that work in 30 s, and the status says "waiting for scan slots". In [the latest campaigns](../campaigns.md#after-the-fixes), none of 50 plain seeds was late, and 8 of 50 overload seeds were.
Left to try: up to 4.5 s pass before a late newcomer's pages begin, and those eight missed by 0.1 to 7.6 s.

**Test.** No test asserts a speed. These show it. The first reports the time, and does not judge it:

```sh
bin/history --puller-bin bin/fairfeed --extras all --seeds 77001-77100
bin/fairfeed-lab campaign scenarios/overload/campaign.yaml --seeds 82001-82200
bin/fairfeed-lab run scenarios/larkspur-chaos.yaml --set seed=2
```
