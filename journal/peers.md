# What the peers do, and where fairfeed departs from them

This is a reading of other systems' documentation, source and issue trackers. None of them was
run beside fairfeed, and every figure here is its publisher's own.

## The problem

One team adds a feed that needs 450,000 shards scanned, and thirty other teams' feeds must not
notice. No peer that we read about publishes watermark lag during a backfill of that size. Their
trackers show that it hurts: isolation between feeds, scan progress and explanations for lag are
among the requests that keep coming back.

## The peers

| System | How feeds share the source | How a backfill is kept out of the way | Order promised |
|---|---|---|---|
| TiCDC | Each subscription registers each region. A local event store can share, but is off by default | Priority classes, and a window of requests per store. It replays changes only: existing rows need a separate export | Per row; a replay may repeat older changes |
| CockroachDB | Streams are multiplexed per node | 16 catch-up scans per store, elastic CPU control and a memory budget per feed | Per key, for first deliveries only |
| Databus | One ring in memory; consumers keep their own positions | A separate bootstrap service takes newcomers and laggards | Per partition |
| Debezium, DBLog | Kafka, or another queue, does the sharing | Snapshot chunks alternate with the log, and can be paused and resumed | The log's |
| Spanner | Change records are stored once, by the writing transaction | Not found | Per partition |
| Vitess | Not found | Copying alternates with catching up, and resumes from the last key | Not across shards |

TiCDC is the closest, since it reads the same protocol. Version 8.5.7 ages its queued tasks: a
new scan starts 86,400 points behind a recovery and gains one a second, so it needs most of a day
to draw level. Its later code drops aging for two first-in-first-out classes, in which a
subscription that starts now shares the upper class with repairs. By our reading, not by a test,
either rule lets one kind of work wait behind all of the other.

## Departures

| The peers | fairfeed | What it costs |
|---|---|---|
| A registration per feed and shard | One per shard and puller, whatever the number of subscriptions. A leader change is repaired once, not thirty times | A shared feed cannot move back for a newcomer, so the past needs a second path: the log, then the store's history |
| Priorities, with or without aging | Every task has a due time. A large scan's are spread out, so that few are ever overdue together; recovery takes the next free slot when it holds none | Due times need a forecast, and a scan that cannot meet them has to be announced as paced |
| Limits per client of the store | One cap per storage node, for the whole cluster | Pullers must lend each other slots |
| Rows sorted and released at the watermark (TiCDC) | Rows leave at commit, since a key's lock already orders its commits | No order across keys; a consumer that wants a consistent cut buffers up to the watermark itself |
| Duplicates may step backward | A key's timestamp never decreases on a stream, duplicates included, unless a `rewind` says so first | Streams remember what they delivered above the watermark |
| A slow reader is disconnected and rescans (CockroachDB) | It falls from memory to disk to the store, and rejoins | Disk on the pullers |
| A backfill runs at the source's pace | The consumer pulls it page by page, so a stalled consumer holds no slot | Nothing is scanned until someone reads, which surprises people; `create --wait` says so |
| Sinks: Kafka, SQL, files, webhooks | A gRPC stream with positions | Users write their own consumer, and decode rows themselves |

## Taken as it is

Watermarks and at-least-once delivery, from TiCDC and CockroachDB. Positions that the consumer
owns, from Databus. Snapshots that resume by key, from Vitess. Garbage-collection holds that expire,
so that a forgotten feed cannot fill the store, from CockroachDB. The command line borrows its
verbs from `cdc cli`, `rpk` and `nats`, and accepts their aliases.
