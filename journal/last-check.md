# The last check

An independent check, by someone who wrote none of the product. It records what clients send and get back while machines fail under load, and judges the record against each promise of the brief and the manual.

**It found five faults in the product.** No stream of a consumer lost, invented or reordered a change.

| Find | Kind | State |
|---|---|---|
| After a swap of two tables and any `change`, Iceberg [published empty tables under a watermark](bugs/epoch-before-the-rescan-empties-a-table.md) | Wrong result | Fixed in `ec4c6710` |
| After a new rule, a replay [sent a dropped table that had waited](bugs/replay-sends-a-table-that-waited.md), if a later one of its name was listed | Leak | Fixed in `bc63ffc3` |
| A column that took the name which `--where` tests let every withheld row out | Leak | Fixed in `84dd5f5b` |
| Iceberg's rule for joins picked a compacted snapshot with an older watermark. Such a snapshot could also lack a column that was dropped just after it | Wrong result | The rule is now the highest watermark, and that snapshot is not published |
| An archive stopped for good at a new primary key that its kept rows broke | Stop | Fixed in `3e60bee7` |

## How it works

Two programs start real pullers, a gateway, the stand-in store and real destinations as processes. They share no code with the lab's checker or the history check, and are not in this repository.
One writes raw keys with TiKV's client. The other runs SQL and random DDL through the SQL front. The truth is the store's list of commits, which they decode themselves and prove against the writers' answers or the source's `SELECT`.

| Of | Faults |
|---|---|
| Pullers | Killed with a kept, old or empty disk, stopped, frozen, stuttering, or cut off from any of PD, etcd, nodes, peers and consumers. Held to 10 to 40% of their CPU, or losing 3 to 30% of their packets |
| Overload | All pullers are held to 20 to 60% of their CPU for 15 to 30 s, while the writers run flat out |
| The store and etcd | Killed, frozen, stuttering or isolated. Shards split, merge, move and fall silent. etcd is restored from a backup |
| Destinations and consumers | Killed, frozen or cut off. Redis comes back with older data or none. Databases and folders are restored |
| Operators | Seeks, replays, pauses, changes of rules and parts, imports of stale exports, moves, `verify` and repair |

## The promises, and how each is judged

| Promise | Judged by |
|---|---|
| 1. Complete | At each checkpoint every commit up to it has come. The copy equals the source at its watermark, through DDL, for the Go client, its batches, gRPC, HTTP and a gateway |
| 2. At least once, and nothing uncommitted | Each row's values, previous values and timestamps are a commit's |
| 3. Ordered per key | Row by row. Repeats follow only `Opened` or `Rewind`. Transactions come whole and in order |
| 4. Monotonic | Across streams, takeovers and restored copies. Epochs only rise, and a displaced consumer is fenced |
| 5 to 7. Fresh, no starvation, no silent stall | **Only in part:** every subscription catches up after the faults, no stream ends without a cause, and `OUT_OF_RANGE` comes only where nothing held the history |
| Overload passes | The first four hold in it, and the cluster catches up by itself |
| The Python client | As any consumer, by the values that it converts, with TLS, seeks, and kills of pullers and of itself |
| Replicas | Each read under one watermark equals the source then |
| Files, Parquet and webhooks | By the readers' rule, and through DuckDB. Markers have no gap, and list each change once |
| Kafka | Each partition is applied in order, and compared at each watermark and at the end. Avro has no watermarks, so only at the end |
| Iceberg | Each snapshot with a watermark equals its table then. Equality deletes are applied by a reader of our own, and the tag `compacted` is read by PyIceberg. Joins follow the manual's rule |
| OpenSearch, and Redis with `set=` | Each row was the source's at some time since the watermark, and none that has stood since then is missing. In OpenSearch a deleted row never returns |
| Redis with `del=` | No entry outlives a change or a DDL of its row that came after it, and by the watermark |
| `--route` | The same checks under the routed names |
| `--skip` | The archive has every row of its watermark, and loses none of a log that the source prunes and truncates |
| Withholding | Each withheld value has a mark, which no event, copy, status, error or log may have. DDLs rename, swap, exchange and copy tables and columns, among seeks, changes, stale imports and a restore of etcd. The operator gives only answers that should let nothing out |
| `verify`, memory | `verify` finds no difference in a right copy. A puller's peak stays within `--memory-limit` |

**That it can fail.** The judge is run again on records with one planted fault: a lost, stale, repeated or altered row, a lost schema change or request, an early or backward watermark, a wrong resume, a cache with no deletes, or a row gone from an archive. A subscription that withholds nothing must show all three kinds of mark.

### What it does not check

- The figures of promises 5 to 7, and the scan cap. The machine was far too loaded, so those are left to [the scenarios](../docs/performance.md).
- That an overloaded cluster says "over capacity". It did so in few samples, but these pullers had as little as 0.02 cores, and mostly said that PD or a puller did not answer.
- Iceberg on S3 or with a REST catalog, Spark and Flink, OpenSearch's mappings, refused rows, tokens, upgrades and the stated limits.
- Types other than integers and text, imports, `RECOVER`, flashbacks and `--new-tables`. An archive is checked only in PostgreSQL.
- Size. A run has 3 to 9 pullers, at most 240 shards, and up to about 750 changes a second.

## Three open alarms

**Seed 77010 of the record: the checker's.** Its displaced consumer went on acknowledging, but stored nothing, which breaks the first rule for consumers. That seed's flags were not kept, so it was played with a takeover at every turn, and slow successors.
Both alarms came back, and each named a confirmed acknowledgement above the stored position: `OUT_OF_RANGE` twice, and a wrong copy after a change of parts. Such a consumer now acknowledges only once that must be refused, and the same run passes.

**History seed 93039: the check's.** After an import that replays, a stream opens before its consumer's position, as documented. The check took the position for the history that it needed.
The first record was lost, and the seed passed when played again. With a pause after each import, the real product gave the same alarm: a refusal 4.9 s below the position, where the first had 5.5 s. That record passes under the new rule.

**History seed 93012: slow, and not stuck.** It is an even seed, with two scan slots a node, so it shows [a known bug](bugs/small-pullers-slow-snapshots.md) when it lacks cores. Its streams kept getting rows, and said that they waited for scan slots. The check may take 400 s, so 200 s without a verdict meant nothing.

| Machine's load | Result |
|---|---|
| About 45 | Passed, fresh after 21 s |
| 160 to 380, twice | Broke `delivered`, for 38 and 32 streams |
| About 45, on the last commit | Passed, fresh after 25 s |

## The runs

Two of the finds were mended while these ran, so they cover three builds: `d2f0fa74`, `ec4c6710`, which differs in the sinks, and the last, `bc63ffc3`, which differs in the rule for replays. All shared 16 cores, at a load of 55 to 260.

| Seed | Build | What | Faults of machines | Result |
|---|---|---|---|---|
| 95002 | `d2f0fa74` | Raw keys, `r` keys, four pullers, faults of up to 44 s | 33 | Pass. 7 of 7 plants caught |
| 95006 | `ec4c6710` | Raw keys at 128 MiB, with overload | 16 | Pass. 8 of 8 |
| 95010 | `ec4c6710` | Raw keys, with slow takeovers | 13 | Pass. 8 of 8 |
| 95000 | `ec4c6710` | Swaps and changes into Iceberg, Redis and Kafka | 0 | Pass |
| 95001 | `ec4c6710` | Every new destination, with TLS, routes and an archive | 17 | Pass. 13 of 13 |
| 95003 | `ec4c6710` | Every older consumer and sink, with a real broker | 19 | **Failed, by the checker's fault:** it had not noticed that a subscription was created again with `--keys-only`. 17 of 18 |
| 95003 | `bc63ffc3` | The same, with that mended | 19 | Pass. **17 of 18:** it missed a lost schema change, which was not traced |
| 95005 | `ec4c6710` | New destinations, through a restore of etcd | 20 | Pass |
| 95007 | `ec4c6710` | OpenSearch, Iceberg, Python and an archive, with no operator | 20 | Pass. 10 of 10 |
| 95009 | `ec4c6710` | Nine kinds, TLS, three members of etcd, faults of up to 50 s | 19 | Pass |
| 95004 | `d2f0fa74` | Withholding | 0 | **The leak of a replay** |
| 95008, 95012 | `ec4c6710` | Withholding, the first through a restore of etcd | 13, 0 | Pass |
| 95004, 95016, 95018 | `bc63ffc3` | Withholding | 0 | Pass |
| 95014 | `bc63ffc3` | Withholding | 0 | No leak, but **one stream stayed stopped.** The checker's operator added to each remedy a table that no longer existed, and was refused |

### The history check

Of 121 new seeds that ended, 115 passed and 6 failed. None showed a wrong or missing row.

| Seeds | Extras | Where | Passed | Failed |
|---|---|---|---|---|
| 94101 to 94148 | The default | `bc63ffc3`, eight at once on 32 quiet cores | 48 | |
| 94001 to 94005, 94011 to 94046 | The default | The shared cores | 39 | 94002, 94004 |
| 94061 to 94065, 94068 to 94089 | The default, with zones | The same | 26 | 94064 |
| 94091 to 94093 | All | The same | 1 | 94091, 94092 |
| 94096, 94097 | All, with zones | The same | 1 | 94096 |

On the shared cores the pullers' program was replaced as each fix landed, so about half of those seeds began before the last commit. Some others were cut off with no verdict, when the lanes were reduced and at the end: 94006 to 94008, 94047, 94048, 94066, 94067, 94090 and 94098.
All six failures began while seven seeds and one to three other runs shared the 16 cores, or four seeds and three other runs. A seed needs four or five.

| Seed | Broke | Played again on `bc63ffc3`, with room |
|---|---|---|
| 94002, 94004 | `delivered` | Pass, fresh after 6 and 8 s |
| 94091 | `delivered` | Pass, fresh after 7 s |
| 94064 | `delivered`, and **`fenced` twice, which was not traced:** its record was deleted unread | Pass, fresh after 18 s |
| 94092 | `delivered`, and `errors`, since the recovery from the loss of etcd outlasted the check's patience | Not played |
| 94096 | The same. Also `edits`, only in the two subscriptions whose `change` was cancelled as the run gave up | Not played |

### Earlier runs

These played the main branch as it changed, at a load of 40 to 600.

| Seeds | What | Result |
|---|---|---|
| 1, 2, 7, 25, 27, 31 | Tables, with old and new destinations | Pass. Seed 2 missed a plant, a snapshot's row that may rightly be absent |
| 3, 5 | New destinations | The archive's stop. Seed 3 also had two alarms of the checker's, and OpenSearch did not restart within its patience. Both missed the cache's plant, which was put after the last write |
| 14, 15 | New destinations | Iceberg's join, and the compacted snapshot's column |
| 26, 29, 34 | Iceberg | The empty tables: in 34, 75 wrong reads in a minute with no fault. A trial fix passed 34 and 35 |
| 30 | Iceberg | The checker joined at a watermark older than `retain` |
| 24 | OpenSearch | **Not traced.** After the server was killed during the first snapshot, the reader had no read in 100 s, while both sinks were running. It did not yet log why. With that log, 24 again, 25, 27 and all later runs passed |
| 28, 32, 33 | Kafka in five forms, with a real broker that is killed | Pass, 589,000 records |
| 16 | Raw keys | Pass |
| 4, 6, 20 to 23 | Withholding | Pass |
| 8 | Withholding | The condition that moved |
| 10, 11, 12 | Withholding | Leaks in two, and the third was stopped. The operator had named tables before their DDLs had reached the store. All pass once it waits for that |
| 13 | Withholding | A leak by the stand-in, which copies the rows of an exchange that TiDB would refuse |

Most finds took a few plain runs, since no earlier check had read these destinations while DDLs, operators and faults overlapped. The leak of a replay is the exception, and came only after a dozen runs of withholding. The model of withholding misses it, since it takes a copy under a name that is later admitted for public. **More runs should be expected to find more.**
