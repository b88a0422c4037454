# One read of history for all who need it

## The problem

Whatever puts one subscription behind the log, such as a restart of both copies of a slice, puts the others on those keys there too.
Each then registered every shard for itself: at Larkspur's fan-out, 5.5 times the work, in the lowest class.

## The options

- **Each reads its own** (`721f0dd`).
- **Share at the slot** (`81b4f84`). When a task gets a slot, every other that waits for the same keys rides along, unless it would more than double
  the span of time. Jobs go in key order, so the one being served picks up the others as it passes their queues.
- **A log that survives a restart.** Not built. It does nothing for an empty disk or for the outage itself, and would make a stale disk a risk.
- **A second feed, started further back.** Not built. It doubles the live traffic for as long as it runs.

`laggards-together.yaml`: eight subscriptions need the same 20 s of 60,000 shards. The two ran side by side, once; the second column is `6c60ea8`.

| | Each its own | Shared |
|---|---|---|
| Until the last is live | 37 s | **23 s** |
| Puller's CPU | 114 s | **87 s** |
| Store's CPU | 201 s | **137 s** |

On 8-core machines the last was live after 23, 24 and 37 s on `88de958`, and 27, 24 and 37 s on `eddb5b8`. The bound is 30 s, so on the third machine both fail, as did one more run of `eddb5b8` there (32 s).

## The choice

Share at the slot. It needs no state beyond an index of waiting tasks. The gain is well short of eight times, probably because the jobs do not
start together, and a rider catches only the shards that it has queued.

## What we got wrong

- The first draft let tasks with different ends share a read, and closed a page at the first key past its end. After a merge, a live row of the
  other half could have come early and cut that page short. Only equal spans share.
- Sharing did not cure the history check's seed 100, which we had put down to memory. Polls of the keys that no feed carries are always due,
  and a dozen streams' polls filled the node's two slots. Laggards now take turns with them.
- A page over 1 MiB was sent ahead of its progress, so the reader remembered every change in it. On separate machines that record overflowed, and each
  change of puller rewound a slice's whole read. Every message now carries its own progress.
