# GC holds and acknowledgements

## The problem

The store loses history silently, so each subscription needs a hold at its slowest acknowledged position. Holds are awkward:
the last writer wins, a write cannot be made conditional, they cannot be read back, and one that comes too late is ignored without an error.
A leader that is paused between reading the catalog and writing a hold can wake up after any seek or delete.

## Whose hold

These were compared by working through the races; only the last was built.

| One hold for each | A late writer can |
|---|---|
| Cluster | Move it past a subscription that was created meanwhile |
| Subscription | Move it forward over a seek to the past, or release it after an import has restored the same id |
| Acceptance: create, seek or import | Only hold too much, or shorten its lifetime |

A hold is named by a timestamp taken at acceptance, so no name is used twice. Within one acceptance the position only rises, and a late
write can only lower the hold. That leaves leaks and short lifetimes, and each has a repair:

| Fault | Repair |
|---|---|
| A former leader writes a released hold | It remembers what it wrote, and releases that when its cache catches up |
| It dies before that, or a delete's own release fails | The delete records the hold in etcd in the same transaction. The leader releases it again a minute later |
| A puller dies between placing a hold and committing | The hold is placed for ten minutes, and extended after the commit |
| A late write shortens a hold | The leader rewrites every hold each minute, or as fast as 200 a second allows |

One case remains. A writer that is paused for over a minute in mid-call, completes it, and then dies, leaves a hold until `--hold-ttl` ends it.

The hold's lifetime in the store is the time left until it should expire, not a short lease. So it outlives an outage of every puller, and
expires without one.

## What failure means

`FAILED` is derived: the slowest acknowledged position is below the safepoint. The leader sets and clears it to match. It is not final, because a
consumer that reads at the present and acknowledges late has lost nothing.

## The cost of acknowledging

Each acknowledgement is a put that is conditional on the subscription and on the previous position. Whatever queues up during one etcd
transaction goes into the next, as nested transactions that succeed or fail apart. `BenchmarkSmall` with 5,000 subscriptions,
`GOMAXPROCS=4` and etcd's fsync turned on:

| One puller's writes | One consumer | 256 at once |
|---|---|---|
| One in each transaction, in turn | 2.4 ms | 450 a second |
| Up to 120 in each | 2.5 ms | 12,200 a second |

Separate concurrent transactions, which etcd batches by itself, were not measured.

## What was wrong at first

The leader's round allocated and sorted a record for every hold that was due, though it writes only 200. With 50,000 subscriptions
a round took 169 ms of each second. It now takes 77 ms, and still visits them all.
