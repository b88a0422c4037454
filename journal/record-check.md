# The record check, after the fixes

An independent model-run check, which shares no code with the product's or the lab's checks and is not in this repository. It records what clients send and get back under load and faults, and judges that against the manual.
It was written for `5f0f7990`. Here it was adapted, made stricter, and played 34 times on 26 new seeds.

**It found three faults in the product.**

| Find | Seeds | State |
|---|---|---|
| Once the last `--where` was removed, a consumer that lagged or replayed [lost the deletes of rows that had left it](bugs/removed-condition-loses-deletes.md) | 1122 | Fixed. Its script and its seed pass |
| An import, or a claim after a restore of etcd, [took a moved sink back to its former destination](bugs/import-takes-a-move-back.md) in silence | 1106, 1109, 1111 | **Not undone, but said.** It now takes `--claim`, and the manual's promise is narrower |
| An OpenSearch archive's rows [were in no index for a moment](bugs/moved-rows-vanish-from-searches.md) while they moved, under a watermark | 1123 | Fixed. Its script passes |

The first needed a busy operator and no crash, and only one of the runs showed it. **More runs should be expected to find more.**

## Method

A run starts three or four pullers, a gateway, the stand-in store with its SQL front, and real destinations as processes. For 70 to 130 s it writes, and plays random DDL, online schema changes among it.
An operator for each subscription seeks, replays, pauses, routes, moves, changes rules and parts, exports, imports and verifies, and does what statuses and refusals ask. Pullers, nodes, PD, etcd, destinations and consumers are killed, frozen or cut off, and etcd is restored.
The truth is the store's list of commits, which the check decodes itself and proves against the source's `SELECT`. So each copy is compared at its own watermark while writes go on. [The last check](last-check.md#the-promises-and-how-each-is-judged) has the rule for each kind of copy.

The runs had 136,000 SQL transactions, 3,242 DDLs, 4,511 calls of operators, 340 faults of servers and 731 of consumers. They had four cores of a shared machine, whose load was 66 to 335. A seed fixes the choices and not the timing, so a second play is another history.

### What was adapted

No check was turned off.

| The manual now says | The check now |
|---|---|
| "A subscription withholds if it has a `!` rule, or any rule that leaves out columns or rows." "Every new table waits" | Gives `--new-tables '*.*'`, and plays both `-` and `!`. It still expects every new table |
| "If one has every column of a withheld table, you must name it in a rule of its own" | Names those |
| "A rename, an exchange, `RECOVER` or a flashback brings a sent table rows that were not sent" stops the stream | Answers with the flags that the status names. A stop that names no such flag is still an alarm |
| "A change or a seek passes the DDLs up to its time, and keeps withheld what it does not name. It is refused until it answers for every table, column and row that a copy would lose" | Answers the refusal. A table may be missing only if a status has named it, and only until the answer. Its rows must once have had a name that the rules left out, and none may wait at the end |
| "What a change withholds counts from the position, and what it newly sends counts from the command" | Judges an earlier change by what the present rules and the former ones both send. In a stream, more than the rules of its own time allowed is an alarm |
| "A change prints what the copy loses" | Lets an earlier change lack a dropped column that a reply has named |
| "Neither admits the temporary tables of pt-online-schema-change and gh-ost" | Expects none, unless one existed at a command, or falls under the last release's rules |
| An import changes nothing, "without `--claim`, if it would undo a later narrowing, or a move of a sink" | Gives `--claim` when it is told to |
| "A sink's URI, with its routes and skips, and a consumer's `--copy` never go back, by a restore or an import" | Stricter: it routes and moves beside restores, and imports exports from before that |
| "Read each one's snapshot with the highest watermark that is no later" | Stricter: Iceberg's joins no longer pass over compacted snapshots |

### What is newly checked

| Promise | Judged by |
|---|---|
| Files, webhooks and topics get **each change** before its watermark, with its values | 256,000 changes. Formerly only their copies were compared, which hides a change that a later one replaces |
| A change of rules keeps the position | The untouched tables' changes from before it are owed too |
| A sink follows new rules once the command has returned | Formerly the old rules were accepted for 10 s more |
| Kafka's headers; no repeat at or below a watermark; no made-up delete for readers of events | Record by record, on kfake and a real broker |
| Dead letters, `left_out`, signatures and smaller batches | A receiver that refuses some rows and large requests. Each change is delivered, or is a dead letter of a row that was refused alone |
| `consume --ack` and the Python client lose nothing | Both are killed every few seconds |
| Online schema changes stop no stream; `--copy-by-name` sends renamed tables again | The statuses, and each schema change |
| A preview, a dry run and a late seek change nothing | The subscription before and after |
| The audit | Rows are spoilt at a replica, which must be exact once the audit says so. Only three such trials reached that point |
| An upgrade from `5f0f7990` changes no copy | The pullers and the gateway are replaced in mid-run, under all the other checks |

## The runs

Every run's operator exports and imports. "Restore" is of etcd. Seeds 1113 to 1120 were played after most of the round's fixes, and a replay follows its first play.

| Seed | Commit | What | Result |
|---|---|---|---|
| 1101 | `f768ef92` | Iceberg, Redis, a cache, Kafka, PostgreSQL, files, a webhook, Go | Pass |
| 1102 | `b86da8c0` | Go, gRPC, raw keys, Python, `consume`, MySQL, an archive, files, dead letters, Debezium. Faults, restore | Pass |
| 1103 | `5da2b4d9` | OpenSearch, Redis, their archives, Iceberg, HTTP. Faults | Pass |
| 1104 | `5da2b4d9` | Nine kinds that withhold a table. Zones, faults, restore | Pass |
| 1105 | `5da2b4d9` | Five forms of Kafka on a real broker, a gateway. Faults | Pass |
| 1106 | `b3ca7d81` | Upgrade, eleven kinds | Alarm 1 |
| 1106 | `6054f474` | | **The move** |
| 1107 | `b3ca7d81` | Raw keys, `r` keys, zones, long faults | Pass |
| 1108 | `9cfa3b29` | Archives, Parquet and five others. Fast DDL, restore | Pass |
| 1109 | `9cfa3b29` | MariaDB, raw PostgreSQL, Parquet, Python and others. Three members of etcd, faults | **The move** |
| 1110 | `9cfa3b29` | OpenSearch, Iceberg, an archive in MySQL, files, batches, `consume`. Faults, restore | Pass |
| 1111 | `9cfa3b29` | Upgrade, seven kinds that withhold a table | **The move,** and alarm 2 |
| 1112 | `6054f474` | Nine kinds. A slow etcd, faults, restore | Pass |
| 1121 | `3be45096` | OpenSearch, Redis, Iceberg, MySQL | Pass |
| 1122 | `ab208144` | Nine kinds, with fast DDL and changes of rules | No verdict: the judge was too slow, and was ended. Its log had alarm 3 |
| 1122 | `3be45096` | | **The lost deletes** |
| 1122 | `e6e085d3` | | Pass |
| 1123 | `1835f8cc` | OpenSearch and its archive, calm. Faults | **The moving rows** |
| 1124 | `1ec163bf` | Six kinds of consumer, with fast changes of rules. Zones, faults | Pass |
| 1125 | `1ec163bf` | Four archives, with fast DDL. Faults, restore | Pass |
| 1126 | `c87dfd12` | Nine kinds. Stops, restored destinations, fast DDL | Alarm 4 |
| 1126 | `69121626` | | Alarm 5 |
| 1126 | `e6e085d3` | | Pass |
| 1113 | `2cb9b9b5` | As 1101, with a restore | Alarm 6 |
| 1113 | `52464ea7` | | Pass |
| 1114 | `2cb9b9b5` | As 1102 | Pass |
| 1115 | `2cb9b9b5` | As 1103, with a restore | Pass |
| 1116 | `1549c25a` | As 1104 | Pass |
| 1117 | `8b2b5a36` | As 1105, with a restore | Pass |
| 1118 | `8b2b5a36` | As 1106 | Alarms 7 and 8 |
| 1118 | `52464ea7` | | Alarm 9 |
| 1118 | `e97425f1` | | Pass |
| 1119 | `45451a79` | As 1107 | Pass |
| 1120 | `45451a79` | As 1109, with one member of etcd, a restore and an archive in Redis | Pass |

Until seed 1109 showed it, the check could not see that a folder had been left, so the earlier passes say nothing of that.

### The alarms that were the check's

Each was traced in its own record, and the check was then mended.

| Alarm | Cause |
|---|---|
| 1. Tools' tables were sent | All came before the upgrade ended, and the last release sends them |
| 2. A stream ended for no cause | Upgraded pullers refused the old gateway, as the changelog says |
| 3. An online schema change stopped a stream | The stop had another cause. The status also mentioned a tool's table |
| 4. A replica stayed stopped | Its seek was refused with a remedy, which the operator did not follow |
| 5. A replay lacked a column | The answer to a stop had printed it as left out |
| 6. A sink had gone back | The move had been refused, since the subscription was held |
| 7. A new table waited | The last release had created the subscription with no `--new-tables`, and its first rule came after the upgrade |
| 8. A sink had gone back | That was before the upgrade |
| 9. Tools' tables were sent | An export of the last release was imported, and kept its rules for the two seconds until it was migrated |

A trial run, seed 901, had four more: alarm 3, a tool's table that a change had listed, a refused delete that came with its key alone, and a delete before Kafka's first watermark.

## The planted faults

The judge is run again on a record with one fault in it. On `5f0f7990` it had missed six of 201 in streams. Those records are gone, so the old check was played 14 times on that release, where it missed 16 of 236 such plants.
The last four runs had 297 plants, at more places. Each miss was then judged again with one mend at a time.

| Misses | Why | Mend |
|---|---|---|
| 12 lost schema changes | **A hole.** Definitions were judged only through a copy's rows and names, now and then. That shows nothing if the part has no row of the table, or a later change replaces the definition | The tables' ids, partitions and columns are compared at every checkpoint |
| 6 lost changes in Go's batches | **A hole.** A batch has no edition, so the judge did not know its rules, and asked it for no change at all. Four also lay before the last command, where no stream was asked | The epoch gives the rules, and earlier changes are owed |
| 3 lost rows | No fault. Two were snapshots of keys that the copy had anyway or that were gone at the end, and a `Rewind` repeated the third | Only what breaks a promise is planted |
| 4 of `order_by_table` unasked, in all 14 runs | No fault. No row had passed a schema change | The same |

The mended check also plants altered and repeated changes, falling watermarks, lost rows of snapshots, and single lost changes at sinks. **It caught 1,813 of 1,820 in tables, and 16 of 16 in raw keys.**
Of the seven, two were early watermarks in copies that were first read after the last write. One was hidden behind a real alarm of its kind. Four were schema changes of tools' tables in an upgrade, which were then all excused; one of those is known only by elimination. All three causes are mended, and none of the last 957 plants was missed.

## The operator's tools

36 scripted checks beside a writer and DDL hold on `e97425f1`, as do 20 of single requests, spares and a move between clusters.

| Tool | What held |
|---|---|
| `apply` | A dry run, a bad last file and an unanswered question change nothing. The plan names what is loaded and deleted. `--prune` deletes nothing if a file cannot be read |
| `verify` | It passes five kinds of copy under load, and names and repairs spoilt rows in three |
| `check`, `from-ticdc` | The first passes a store with DDL, and no keys that it has not compared. The second lists all of seven refused settings, and a replica goes on from its checkpoint |
| A restore of etcd, and an old export into an empty one | Skips and routes stay, no stop is passed, and an archive has a row that came and went meanwhile |
| Others | Void rules and look-alikes are refused. A lost shard fails its subscription, also after an import. Old files may be deleted, and a table of keys refuses others' writes |

**In a rolling upgrade from `5f0f7990`, streams can wait long.** Old pullers took up to 29 s each to exit on SIGTERM, so replacing three took 13 to 60 s, and one stream was 20 to 26 s behind. The changelog says that a stream may wait, but not for how long.

## What is still unchecked

- Time: lag, scheduling, the scan cap and overload. Also size: a run has a dozen tables and about 30 transactions a second.
- **OpenSearch under load is checked thinly,** by 177 reads, many after the writes had ended. On these cores it seldom had a watermark beside a busy operator.
- Types other than integers and text, so the mappings of Kafka, Parquet and OpenSearch, and undecodable rows.
- Avro, DDL messages, hashes of dispatchers, archives in files and Kafka, S3 and REST catalogs.
- Imports by TiDB, `RECOVER`, flashbacks, lost history, and withholding by rules for single tables' columns and rows.
- A stream's definitions for the time before its last command, and that time's changes of tables that the command rescans or narrows. The lost deletes lay there, and showed only because inserts came as updates.
- Tokens, TLS, the stated limits, alerts and deployment, and any real TiKV or TiDB.

[This patch](reproductions/record-check.patch) has the changes to the checker, and every seed's flags.
