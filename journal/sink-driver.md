# The sink driver, and one suite for every sink

## The problem

Each sink worked out six things for itself, in about 5,000 lines: whether its copy is whole, what a list or a DDL requires, what to sweep, whose the destination is, whether it was restored, and how to batch. Three more destinations were to come.

## What was built

`keyed` decides all six for a destination that keeps rows by key. Its `Store` has six calls, and sees no catalog, DDL or position. Redis is the first.

| Choice | Alternatives, and why not |
|---|---|
| **One stream, divided among lanes** | With parts, a swap puts a name's old rows in one part and its new ones in another. The sweep would need a barrier, and the state a writer for each part |
| **Rows go as they arrive, and versions order them.** At equal versions a row beats a delete | Commit order costs a sort and a second of lag. The tie rule replaces Kafka's postponed inserts, for keys that move between row ids |
| **It is a `Committer`,** so the existing receipts tell of a restore | The first sketch compared the stored timestamp with the acknowledged one. A restore in mid-reload, and then a seek back, passes that test with rows missing |
| **What is lost is reloaded** | The other sinks stop. A cache that restarts empty is no mistake of the operator's |
| **The state is many entries** | One value that is compared and swapped costs each flush as much as there are tables |
| **Sweeps are stored, and run beside the rows** | In line, a `SCAN` of a large cache would hold up every invalidation |
| **The last watermark stays during a reload** | It is still true. It goes at a new epoch, when keys may go back |
| **A refused row keeps its earlier value** | Deleting it would falsify the watermark that is already shown |
| **No `Define`, `Drop` or `ErrReload`** | The stream already reloads a table whenever its rows' form changes, as for Kafka. A drop is a sweep |

**A store must never dial again.** A pooled client would reconnect to a server that had restarted from a snapshot. The owner's entry would still match, and the next position would be saved over lost rows. So Redis is reached through redigo's plain connections, and not go-redis's pool.

## Redis, measured

All on three cores of a machine under other load, with the store, the pullers, MySQL and Redis 8.8 on the same ones.

| | Three runs |
|---|---|
| `del=`, from MySQL's commit to the delete, 300 updates in turn | p50 19.7, 19.7, 19.7 ms. p99 24.1, 24.9, 25.4 ms |
| `set=`, a snapshot of 300,000 rows of 185 bytes, two lanes | 82,000, 92,000 and 90,000 rows a second |
| A bare pipeline of `SET` | 283,000, 336,000 and 436,000 |

At a load of 220, three more runs of `del=` had a p50 of 23 to 25 ms, and a p99 of 168, 123 and 72 ms, so two missed the goal of 100. A bare `DEL` after each commit, alternating with those, had 0.1 ms, and 5, 4 and 8 ms.

The script makes three or four calls for a row, where the bare writer makes one. That was not profiled. The versions took 94 bytes a row.

`set=` also followed TPC-C for four times five minutes, with an append-only file. There were 82 DDLs and bulk deletes, and 41 kills of Redis or of the puller that ran the sink. After each five minutes all rows equalled MySQL's: 0.9 to 1.5 million. `del=` had [such a run later](opensearch.md#under-tpc-c-and-kills-with-deletes-held), as a cache that was filled every five minutes. Of its 380,000 to 680,000 entries that were left each time, none was stale.

## What today's sinks share, and what they do not

| Decision | Moved | Left, and why |
|---|---|---|
| Lists and DDLs, rows left out | Kafka's, into `addressed`, which `keyed` uses too | Replicas alter tables in place, and files and webhooks pass definitions on. Neither goes by address |
| Sweeps | Webhooks', into `sink/sweep.go` | Replicas have no versions, and mark rows. Kafka must read its topics back |
| Batching | Webhooks' lanes. Kafka's two ways to spill gave way to the streams' sorter | Replicas' chunks, which a window of net changes is to replace |
| Owners, restores | Nothing more. `resume.go` already judged for all | Most of those lines read and write a released stored format: registers, markers, progress tables |

**The scope** has since moved too. Six sinks asked the catalog what their part stands for, some through etcd and some from the cache. The driver now reads etcd before `Open`, an epoch and a clear, and the cache before a DDL and a flush.
That saved no line: the checks of errors that went are as long as `scope.go`. These calls remain, and each must come between two of a destination's own requests:

| Call | Made by | Why the driver cannot make it |
|---|---|---|
| `Confirm`, `CheckEpoch` | All | A fence counts only between the last write and the commit |
| `Reserve`, `Vouch` | Files, replicas, raw PostgreSQL | It precedes a number or a position that only the writer knows it will use |
| `Owed`, `Rescan` | Kafka, keyed, Iceberg, replicas | The destination's stored state says what it lacks. `addressed.Owe` is the one rule |
| `Knows`, `Delivers` | All that adopt | The owner is read under the destination's lock. `CheckOwnerIsGone` is the one rule |
| `TakenUnscanned`, `NoteAllSeen` | Kafka alone | |

The estimate that today's sinks would shrink by a fifth was wrong. The six decisions have the same names in each, but most of their lines are about one destination's ways to fail.

## Seams

| To come | Where |
|---|---|
| A search index | A `keyed.Server`. The suite's store in memory is its model: no fence for rows, deletes kept, sweeps remembered |
| A lake's tables | A `Committer` and `TableWriter`, with `addressed.Tables` for what each DDL takes away. No interface was added, since nothing would use it yet |

[Blocks and DDLs](blocks-and-ddls.md) and [routes and archives](routes-and-archives.md) have since been built, and not quite at the seams that were foreseen.

## The suite

`TestEverySinkConforms` has eight chapters and one oracle, on real pullers and a real MySQL as the source. A model of the stream would have been quicker, but it would have had to repeat the catalog's rules for five kinds of sink.

To fail "each call" of any protocol, a proxy tells requests apart by their first words, and fails each kind once before it is delivered and once after. One run failed 72 calls in memory, 70 to Redis, 214 and 192 to the two databases, and 4 to a webhook.
Kafka's calls fail only before their effect, on the stand-in broker, and none is held. A folder has no calls to fail, so its owners are only changed. Their own tests cover those. Every scheme has a target. The suite plays tables, so PostgreSQL's table of raw keys has only its own tests.

A fault is planted for each chapter, and the suite must find it. The first one for crashes, a store that confirms lost rows, was found only if no later failure had them sent again. It was replaced by one that cannot heal.

## Left open

- A DDL that TiDB does not announce can have [rows go ahead of it](reading-ahead.md). If it also renamed their table, they would outlast the sweep of the former name. That was reasoned, and not seen.
