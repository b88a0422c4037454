# A shard that misses a round

## The problem

At TiKV's default resolved interval of a second, Larkspur's lag p99 was 2.01 s during the rebalance, where the interval explains one.

A shard that has caught up is resolved as far as its node was when it was registered ([latency.md](latency.md#a-shard-that-moves)).
If a round comes during its catch-up, that does not list it, and it waits for the next: two intervals after the timestamp that it has.
With 333 shards moving a second and a catch-up that waits up to 80 ms behind pages, some shard is always in that state.

A real TiKV is worse. `register_min_ts_event` fixes a round's list of shards as the round before ends, so every new shard misses one round, and may miss two.
The stand-in does that with `store.late_first_listing=true`. This was read in `components/cdc/src/endpoint.rs` of tikv/tikv `8e964719db0d`.

## The options

| Option | Verdict |
|---|---|
| Use a round that does not list the shard | Wrong. The node may have been deposed since it read the catch-up |
| Hold a registration back when a round is due | Not built. It needs a forecast, and does nothing about the late list |
| Confirm leadership with a read after the round | Not built. Nothing orders that read with the rows on the stream |
| **Register again, after the round** | Chosen. It claims nothing new of TiKV: the second registration is resolved by the same argument as the first |

It is done only for a shard that is recovering from an error and has a reader, and only if it gains four times what the catch-up took.
So a store whose catch-ups take seconds gets none, and neither does a cold start.

## Figures

[third.yaml](scenarios/third.yaml) with `--set store.resolved_interval_ms=1000`, on one 8-core machine. Lag p99 from 5 to 55 s, one run each.

| | Listed in the next round | Listed a round later, as in TiKV |
|---|---|---|
| Before (`49b2120`) | 2.01 s | 2.94 s |
| Once for each error (`2910892`) | 1.36 s | 2.01 s |
| As often as it misses one (`d008ee3`) | 1.40 s | 1.36 s |

Whole Larkspur at that interval, on a quiet 32-core machine, gave **1.29 s**.
The floor is about that: a shard fails when its timestamp is a second old, has no route for 200 to 250 ms, and waits up to 80 ms for a slot.
A cold start still begins two or three intervals behind.

## What went wrong

- **Once is not enough.** A registration that crosses a round on the wire misses that one, and the late list costs it the next.
- **A shard that had shed its locks was registered again for ever.** It cannot use its node's timestamp, and each new registration came just before the round that would have listed it. `TestSimulation` found that in two seeds.
- **It fed an overload.** A catch-up overtakes the live queue, so on a stream that is behind every queued round seemed to have missed the shard: 2,629 registrations for 291 errors. A round now counts only if it is about as recent as the registration.
- **It never worked on tables.** A catch-up with an insert waits for the check of the safepoint, and a shard that was not live yet was taken off the list. So `larkspur-tables.yaml` had peaks of 2.0 s, which we had put down to its DDLs. With 1,500 moves, splits and changes of leader among 1,000 busy shards, lag p99 was 1.93 s before and 1.31 s after, in one run each on five cores.
- **A new table had no error, and so no second registration.** Its streams' lag rose to between 1.5 and 2.1 s at three of nine truncations and added partitions.

## Still open

The cost that is weighed is the catch-up alone, and not the wait for a slot. After a failover on a real TiKV every shard misses a round, so each with a quick catch-up goes through the queue twice.
That loses if the queue is longer than an interval. It was not measured: the stand-in's failovers were run without `late_first_listing`.

It was suspected when a frozen node came to cost 4.3 to 4.8 s in `larkspur-faults.yaml`, where the goal is 4.5. With the second registration turned off, two runs cut to 120 s gave 5.77 and 4.01 s, so that miss does not need it.
