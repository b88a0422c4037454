# Proving a copy

## The problem

A sink says where it has got to, and nothing says that its destination still has what it wrote. People update replicas, restore half a folder, and seek past changes.
The check must run while changes go on, in bounded memory, and as one more scan under the scheduler.

## Decisions

**The store's side is a peek.** The copy is frozen first, and gives its watermark. A position at that timestamp which owes every row then reads the store through the ordinary legs.
That needed one flag, since such a position otherwise gets a rolling scan. Slots, rate limits, failover, definitions as of then, and the choice of rows and columns all came with it.
A hidden subscription would have needed no flag, but writes to etcd and stays behind after a crash.

**Sums first, and rows only where they differ.** The store gives rows by shard and a database by its own order, which collations make different from the store's.

| Way | Equal copies of ten million rows | Outcome |
|---|---|---|
| Sort both sides on disk | About 900 MB, by arithmetic | Not built: a billion rows would pass the default `--disk-limit` |
| Checksums of key ranges, computed by the server | No rows leave it | Not built: TiKV's sums are of stored bytes, and ranges need an order that both share |
| An invertible Bloom filter | One reading, even if they differ | Not built: it lists nothing once the differences outnumber its cells, and cuts long keys |
| 262,144 sums of digests for each side, and a second reading of the buckets that differ | 8 MiB, and no disk | Built |

Digests have 64 bits and a seed of the process's own. A row's key is hashed together with its values, so a swap of values shows, which a CRC would miss.
Files hold every version, so they first go through the tally that [Kafka's clear](kafka-clear.md) had, which is now a package for both.

**Repair is a rescan of single keys.** Writing rows as of the watermark would race with the sink, which is further on. A rescan has the sink itself write them in order.
A replica's extra row may have no key in the store, since a collation's weights cannot be had from its text. It is deleted if it is still as it was read, and so is [a wrong row that may be in the way](bugs/repair-stops-the-replica.md).
One race is left: the source inserts the very same row meanwhile. The second comparison reports that row as missing, which is one reason that a repair always ends with one.

**The frozen transaction holds up the sink's DDL.** Neither server's snapshot hides a rename or a truncation, so letting one through would end a long comparison, or falsify it.

## Measurements

`go test ./test/tables -run '^$' -bench Verify -benchtime 1x -timeout 30m`: ten million rows of 200 bytes, and 200 changes a second. The stand-in, one puller and the database shared three cores of a busy machine. Each ran once.

| Copy | Equal | The puller's CPU | With a planted row, which it found |
|---|---|---|---|
| MySQL 8.4 | 52 s | 58 s | 65 s |
| PostgreSQL | 39 s | 53 s | 73 s |
| Parquet | 40 s | 57 s | |
| NDJSON | 64 s | 92 s | |
| The same as first built, with `encoding/json` in place of `jsonlite` | 147 s | 186 s | |

In a profile of the heap during PostgreSQL's, the comparison held 8 MiB of sums and 8 MiB of its stream. The puller's pages took 221 MiB, within their own share.
