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

**Repair is a rescan and nothing else.** Writing rows as of the watermark would race with the sink, which is further on. A rescan has the sink itself write them in order.
Single keys do for most rows. But a replica's extra row may have no key in the store, since a collation's weights cannot be had from its text, and [a wrong row may be in another's way](bugs/repair-stops-the-replica.md).

| For those rows | Outcome |
|---|---|
| `verify` deletes them, and then asks for the rescan | Built first. It [lost rows when interrupted](bugs/interrupted-repair-loses-rows.md), and raced with an insert of the very same row. It also made `verify` a second writer, which had to edit the sink's progress |
| Ask for the rescan first, and then delete | Not built: the right rows could come before the wrong ones have gone |
| `verify` marks them as stale, for the sink to sweep | Not built: the marks are in the replica and the debt is in etcd, so one can still be stored without the other |
| Rescan the whole table | Built. One write to etcd records all of it, and the reload already withholds the watermark, evicts and sweeps. One extra row now costs a table's reload |

**The frozen transaction holds up the sink's DDL.** Neither server's snapshot hides a rename or a truncation, so letting one through would end a long comparison, or falsify it.

| If the comparing process freezes | Outcome |
|---|---|
| The sink kills every comparison before a DDL | Not built: with frequent DDL, no long one would finish |
| The sink kills those whose heartbeat has lapsed | Not built: until a DDL came, the snapshot would keep the server from purging, and block its operators |
| The server's own time limits, and a `SELECT 1` each second | Built. The limit on idling is not enough, since a server that is blocked in sending rows is not idle. That takes `net_write_timeout`, or `tcp_user_timeout` |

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
