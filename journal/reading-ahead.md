# Rows ahead of the definitions' resolved timestamp

## The problem

A table's row waited until the feed had resolved the definitions past it, which TiKV does once a second. Rows took a second at p99, where raw keys took 35 ms.
They also came in one burst a second, and the next watermark queued behind that: 0.4 s more lag.

To pass on a row at some timestamp, a stream must know that none of its tables has changed by then. There can be a million tables, and 100 DDLs a second.

## Options

| Option | Cost to the store | Outcome |
|---|---|---|
| A scan for locks at a fresh timestamp, and a catch-up, every 25 ms | For each shard of definitions: a registration with ten lines of log, a scan slot, a round trip to PD and a warning, since TiKV 8.5 checks a fresh `max_ts` in `scan_lock` (`concurrency_manager/src/lib.rs`, `double_check`) | A prototype got 41 ms. It cannot be shipped, and any DDL sent every stream back to waiting |
| TiKV's own rule on demand: raise `max_ts` with a get, check the locks in memory, then send a request that the feed refuses, as a barrier | Two reads for each shard, and a line of log for each node (`sink_error_event`): 3,200 reads and 1,600 lines a second at a million tables | Not built. It is the only one that assumes nothing of TiDB |
| Read the definitions themselves, or their checksum | Grows with the tables | Not built |
| Read `SchemaVersionKey` alone | One get | **Wrong.** Since 6.2 TiDB raises the version in one transaction, and commits the definitions in a later one (pingcap/tiflash issues 5244 and 5397). The version can stand still across a change |
| **Read the version and its diffs, and wait until the feed has shown the definitions that they name** | One or two batch gets a round, at the one puller that serves the legs of schemas. A get is checked against the drifted limit, so it logs nothing | Chosen. It is how TiDB's own servers and TiFlash learn of DDLs, so no row can be *written* under a definition that it misses |

A diff only certifies that the feed has shown all of a step. Whom the step concerns is judged from the definitions, so no type of DDL has to be understood, and a diff that names too much costs a second of waiting.

## Only rows go by it

It was tempting to extend the history itself to the fresh timestamp: no new message, and no change in clients. But positions would then rest on TiDB's habits, which could not be tried on a real TiDB, and the end of an `IMPORT INTO` has no diff at all.
So positions and watermarks still wait for the feed. If a schema change turns up below rows that have gone, the stream rewinds, reads them again, and stops going ahead.

| With no diff | What keeps rows behind it |
|---|---|
| The end of an import's job | A stream goes no further than the job's first write, until the import is over. Only a job that begins and ends before the feed shows either needs the rewind |
| An import that only PD's etcd tells of | Its end is set five seconds ahead |
| `FLASHBACK CLUSTER` | Nothing goes ahead between a diff of type 62 and the next. That an early step leaves such a diff is recalled, and was not confirmed. Otherwise the rewind applies |

## The model

`unchanged_test.go` runs the real reader against TiKV's rules for locks and `max_ts`, with each key on a node of its own. Commits are in two phases or async, steps fail, leaders are lost, and the feed is late and out of order.
The oracle is every commit that is ever made. Six rules were taken out in turn, and it caught each:

- one diff beyond the version is read, or an async commit can land below the read;
- a missing diff is read again;
- a lock lowers the timestamp;
- two steps of one table need two writes;
- the names that a write concerns are found again after each resolved timestamp;
- the flashback.

The fourth survived until several steps could pass between two reads.

## What still waits

The API promises that every later row follows a `SchemaChange`, and that a checkpoint just below comes before it. So a DDL holds all rows of the streams that follow its table until their watermark passes it, and a subscription with DDLs every second gains nothing.
Holding only that table's rows would break batches, sinks and consumers that were written to the promise.

So a consumer must ask for that, with `order_by_table`. The puller then lists the altered tables in place of stopping at the first, and their rows wait in a sorter of their own. A DDL that brings a snapshot still starts all pieces again, so rows that have passed it are rewound.
One sorter would not do: a row that is put back lands behind its key's later rows. And the list is of tables, not of physical ids, since a truncation and a later DDL of the new id can both be unresolved.

### Why it is not the default

The released promise has a floor. The checkpoint just below a DDL needs every node's next round, which is up to a second away, and no later row may come before it. So three DDLs in 170 s put p99 at 0.43 s or more, and **the default misses the requirement of 150 ms.**

| Option | Why not |
|---|---|
| Send later rows at once, and rewind at the DDL | A consumer that applies rows as they come has then seen them before the `SchemaChange` |
| Make it the Go client's default | Programs that were written to the promise would change on a rebuild |
| A setting of the subscription | It is the consumer that must be fit for it, and an operator cannot know |
| Resolve the stream's shards on demand | It is a registration for each shard at each DDL |

`consume --table-order` asks for it. Sinks do not ask.

## Results

Each is one run. The first four are of [typed-latency.yaml](scenarios/typed-latency.yaml) and variants of it, on four cores that the store and the consumers shared. The last two are of `larkspur-tables.yaml` on 32.

| The stream's own tables have | Order | Commit to receipt, p99 | Lag p99 |
|---|---|---|---|
| No DDL, beside 100 a second on others | Default | 76 ms | 1.06 s |
| 20 DDLs a second | Default | **1.03 s** | |
| 5 and 100 a second | By table | 46 and 84 ms | |
| 100 a second, on tables that take much of the writes | By table | **0.54 s** | |
| Three DDLs in all | Default | **0.74 s** | **1.55 s** |
| The same | By table | 83 ms | **1.85 s** |

Lag then missed its goal of 1.5 s in short peaks. They were [missed rounds](missed-rounds.md) of a new table's shards, and of any catch-up with an insert. With that mended, ten truncations and then five new partitions of 350 shards made none, at a tenth of the size. One earlier new partition made a peak of 1.67 s, which was not traced.

| `larkspur-tables` on 32 quiet cores | Commit to receipt, p99 | Lag p99 | Going live, over the floor |
|---|---|---|---|
| `161b43ef`, default | 0.73 s | 1.79 s | 1.18 |
| `78f72da6`, default | **0.70 s** | 1.29 s | 1.17 |
| The same, by table | 37 ms | 1.28 s | 1.17 |

With one puller of the release beside a new one, and two DDLs a second on the streams' own tables, all 2.5 million rows were right in each order, in one run each. Rows then wait as before: 1.05 and 0.86 s.
