# Who holds which mutex in the feed

## The problem

The feed keeps 500,000 shards. Sixty streams bring it 800,000 rows and 2.5 million resolved shard ids a second,
about 130 legs ask it how far their ranges are resolved, and at a cold start the scheduler hands it 500,000 slots.

We estimated 300 ns a change under one mutex, under half a core at any rate that mattered, and started with that.
`small.yaml` passed on the first run. `larkspur.yaml` on one puller never got through its cold start.

All figures are single runs on a 32-core virtual machine at a load average of 45 to 100, so compare them only loosely.

## What we tried

| Design | Commit | Registrations a second | What the profile and the goroutine dump showed |
|---|---|---|---|
| One mutex | `0c682ea` | 2,800 | The mutex was held 85% of the time. The scheduler's one goroutine queued behind sixty streams for each slot |
| A mutex per node, and the feed's for a moment after each message | `2d0f522` | 3,400 | 70 legs queued to compute their minimum, on every tick |
| A publisher computes every minimum; busy nodes publish for themselves | not committed | about 10,000, falling to 600 | The publisher took the mutex once per node, each time behind a hundred waiters |
| Only the publisher takes the feed's mutex, and waits for busy nodes | `4f9ac7d` | 13,000 | It started. In the scan the publisher, which also sorted, fell 8 s behind |
| The publisher never waits for a node, and sorting is a second stage | `fe57433` | 17,000 | Passed |

## The choice

Rows are applied under their node's mutex, and their effects pile up there. Every 10 ms the publisher takes the feed's
mutex once, collects from each node that is free, and computes every leg's minimum from a cached list of table slots. A
node that it finds busy publishes for itself after its message. Readers get their marks without a lock.

## What we guessed wrong

- **The cost of a change.** It was nearer 1.8 µs than 300 ns, nearly all cache misses: a shard is touched about once a
  second, and a commit is often applied on another core than its prewrite. Reading a message's shards and prewrites in short
  loops first, so that the misses overlap, took `many-rows.yaml` from 4.0 cores to 3.2 (one run each).
- **What a mutex costs.** We counted the time it is held. What mattered was how often it was *taken*: once a waiter has
  starved, Go hands the mutex over in order, each hand-over waits for a thread to wake, and on a busy machine that allowed only
  ten or twenty thousand a second however short each hold was.
- **The second row is not clean.** That commit also registered the shards at a subscription's edges from timestamp 0, a
  bug of its own, which added to its load.
- **Huge pages.** We ask for them because address translation looked dear in the profile. The first version made the whole
  heap resident at start in some runs (909 MB instead of 63 MB), since `make` may zero what it allocates.
