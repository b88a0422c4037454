# The lab computes tables and DDL

## Problem

The main job had never run on typed rows. The [SQL front](sql-front.md) stores every row and needs MySQL, so it cannot write Larkspur's 400,000 changes a second or serve the demo.

## Options

| Question | Option | Verdict |
|---|---|---|
| Who writes the definitions? | A store client, at the DDL's time | Not built. Its commit timestamp is known only afterwards, and later still under faults, while every node must know in advance when a new id gets rows |
| | They are computed rows, with listed versions, in a shard of their own | Built. Locks, catch-ups, splits and every fault apply to them, and the nodes' code did not change |
| Where does a new id's data lie? | In shards made at the DDL | Not built. Rows are numbered densely, and the ledger relies on that |
| | In shards set aside, whose clock stands still until the DDL | Built |
| How is a typed row checked? | Encode it again, and compare with the stored bytes | Not built. A default and a written value would have to be told apart, and the check would lean on the encoder |
| | Each interface lists the cells that it saw, and the checker lists the true ones from the seed | Built. One comparison covers a row, and a consumer in its own process relays it like a raw value |

The stand-in writes a value's length before the value. So each column's values have one encoded size, and a row's size is known without encoding it.

## What failed

I first left out TiDB's count of ids, so that a SQL front could write that key. The pullers then could not tell a new id from a recovered one, and scanned each truncated table and new partition. That was safe, and the checker refused it: 1,032 violations.
The count now commits with each DDL that draws an id. With no such DDL it is a stored key, which a front takes over.

## Typed rows against raw keys

Three runs of each, alternately, with the store, pullers and consumers all on three cores of a busy machine. There were 500 tables, and one resolved timestamp a second.

| Load | Rows | Pullers' CPU, s | Consumers' CPU, s | Lag p99, s |
|---|---|---|---|---|
| Larkspur's 30 subscriptions and scan: 10,000 shards, 8,000 changes a second for 25 s | Raw | 25.0 to 30.0 | 19.5 to 21.6 | 1.04 to 1.07 |
| | Typed | 28.4 to 33.0 | 24.0 to 26.1 | 1.39 to 2.06 |
| Five Go clients, one puller, 500 shards, 40,000 a second for 12 s | Raw | 5.0 to 5.4 | 5.5 to 6.0 | 1.02 |
| | Typed | 5.9 to 6.5 | 11.9 to 13.9 | 1.42 to 1.67 |
| The same, with one plain gRPC consumer | Raw | 3.6 to 4.3 | 1.9 to 2.2 | 1.02 to 1.03 |
| | Typed | 7.2 to 9.0 | 4.1 to 5.4 | 1.36 to 1.45 |

Fixed costs rule the first load, where typed rows take 1.2 times the CPU. Where rows rule, it is 1.9 and 2.3 times.
The consumers' CPU includes the checker, which verified a typed row in 630 ns and a raw one in 340 ns (`go test -bench . ./lab/check`; the typed benchmark's store is smaller).
A Go client of tables received 1.83 times the rows' bytes, against 1.06: its decoder takes each update's previous value to tell it from an insert.
For plain gRPC, decoding was 9% of the puller's profile. Building the messages was 19%, sizing them 17% and marshalling 11%.

## A million tables

Each node built every table twice, with its definition as JSON: 12 KB a table. Time 0 then asked of each shard whether any of the tables' zones was written, which is quadratic.
A DDL had to follow the last by 50 ms, though only DDLs that write the same key can collide.

Now a node keeps the scenario's groups, and objects only for the tables that a DDL changes. A row's id is two divisions away, and a definition is written when it is read.
`BenchmarkStartOfAMillionTables`, with 400 DDLs, on a busy machine:

| Who | Builds | Time | Allocated |
|---|---|---|---|
| Any node | The groups and the DDL | 2.8 ms | 1.9 MB |
| One that meets a definition's key | Also their order, which is that of decimal text | 165 ms | 60 MB, of which 8 stay |
| The checker | Also an object for each table | 640 ms | 370 MB |

- A compact array of all tables in each node was not built: at 100 bytes each it is 20 GB on 200 nodes.
- Working out a definition's place by counting, with no list, was not built either. Only a few nodes need the list.
- The definitions are 3.5 GB, which no TiKV would keep in one shard. Their `data` entry may now span several.
- A catch-up or a scan for locks on definitions visits only those that a DDL writes. It used to visit all.

| Run, on twelve nodes and four busy cores | Result |
|---|---|
| A million tables, 100 `add_column` a second for 18 s, and raw keys followed over the definitions and 20,000 tables | Right, with a lag p99 of 1.16 s. Nodes took 0.3 to 0.5 cores and 2.2 GiB in all, mostly for their 83,000 shards each |
| 30,000 tables, 100 DDLs a second of which 500 were truncations, and 20,000 tables followed by name | Right, with a lag p99 of 1.10 s |
| A million tables, and 20,000 followed by name | **`create` did not return in 200 s**, and the puller had passed 6 GB. The nodes were nearly idle |

The first run's cold start took 127 s. So the next limit is the puller's reading of the definitions, and not the stand-in.

Hot ranges that move, and bursts, needed nothing new: a narrow stream for each place, and `set_write_rate`. `TestAHotRangeMovesAndABurstPasses` pins that.
