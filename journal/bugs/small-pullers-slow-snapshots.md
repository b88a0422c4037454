# With 64 MiB and two slots a node, snapshots waited for minutes

**Found by** the history check, in [several seeds](../checks.md#the-history-checks-slow-seeds), some of which broke `delivered`.

**How it showed.** Snapshots were still waiting when the check's patience ended, or were outlived by their history and begun again. No row was wrong.

**Cause.** Two slots on the one or two nodes that the faults leave cannot read that much any sooner. We suspected that [stalled pages and overlays](../shared-resources.md) had a part in it too.

**Open.** Two seeds were played again, once each, after those were fixed, on four cores of a busy machine. Neither broke a promise, but neither was quicker. Seed 76102, with `--extras all --change-rates`, was fresh 97 s after the last fault. Seed 70024, with `--shards 240`, was fresh only once the writers had stopped, and found its 12 s of history gone 136 times. So memory was not what they waited for. The other seeds were not played again.

**Test.** None: what is left is a speed, which only those runs show.
