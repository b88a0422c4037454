# What the fixes for correctness cost

`bin/fairfeed-lab run scenarios/larkspur.yaml`, on an idle machine with 32 AMD EPYC cores. Three runs of each commit, alternating. Every run passed all 15 checks.

| | `9d9df55` | `3a3cb55` |
|---|---|---|
| Lag p99 | 0.502 to 0.506 s | 0.496 to 0.499 s |
| Rows' latency p99 | 23 to 36 ms | 22 to 23 ms |
| Live after, with a floor of 100.8 s | 107.0 to 109.3 s | 107.4 to 107.5 s |
| The pullers' CPU | 929 to 1,006 s | 942 to 957 s |
| A puller's peak memory | 1.2 to 1.7 GiB | 1.3 to 1.6 GiB |

The host disturbed the first run of `9d9df55`, which gave its highest figures for CPU, memory and latency. Against the other two, the fixes take about 2% more CPU.

`ddc2ffd` was measured in the same way, on both scenarios. No promise or derived check failed. The host disturbed the first run of `9d9df55` in each, and one of `ddc2ffd` with faults.

| | `9d9df55` | `ddc2ffd` |
|---|---|---|
| `larkspur.yaml`: lag p99 | 0.493 to 0.498 s | 0.495 to 0.505 s |
| Live after | 107.1 to 108.3 s | 107.0 to 107.7 s |
| The pullers' CPU | 911 to 1,001 s | 911 to 966 s |
| `larkspur-faults.yaml`: lag p99 | 8.0 to 9.7 s | 8.5 to 8.8 s |
| Live after | 119 to 140 s | 119 to 130 s |
| The pullers' CPU | 1,237 to 1,324 s | 1,241 to 1,277 s |
| Longest lag when a puller is killed | 3.4 to 4.3 s | 3.4 to 4.0 s |
| Frozen | 4.7 to 6.0 s | 4.7 to 5.2 s |
| Cut off | 4.9 to 5.4 s | 3.6 to 3.8 s |
| When placement is killed | 10.4 to 11.9 s | 10.8 to 11.2 s |

Both miss the goals of 2 and 3 s for a puller's faults.

`36881ae` was measured on `larkspur.yaml`, and passed all 15 checks each time. The host disturbed the first run of `9d9df55`, which missed the goal for rows' latency. Against the other two, the fixes take about 3% more CPU.

| | `9d9df55` | `36881ae` |
|---|---|---|
| Lag p99 | 0.496 to 0.535 s | 0.498 to 0.505 s |
| Live after | 107.1 to 111.3 s | 107.2 to 107.4 s |
| The pullers' CPU | 914 to 1,008 s | 950 to 968 s |
| A puller's peak memory | 1.2 to 1.7 GiB | 1.4 to 1.5 GiB |

`2744e7b` was measured on `larkspur-faults.yaml`. No promise or derived check failed, and both commits miss the same goals.

| | `9d9df55` | `2744e7b` |
|---|---|---|
| Lag p99 | 8.6 to 8.7 s | 8.9 to 9.7 s |
| Live after | 120 to 127 s | 118 to 132 s |
| The pullers' CPU | 1,238 to 1,299 s | 1,252 to 1,280 s |

Two scenarios were played on their own seeds and on 881 and 882, alternating between `e3ce2b2` and `6413b9f`. `store-upgrade.yaml` had a lag p99 of 2.80, 2.81 and 2.91 s on the later commit.
On the earlier it had 2.85, 2.90 and 10.85 s. In that last run the machine's cores waited 2,700 s for their host. `catch-ups-of-wide-rows.yaml` kept the scan cap in all six runs.

The sinks' throughput was not measured again. Each Kafka commit has one more round trip, each marker two and about five more requests, and each PostgreSQL commit two more statements. A sink with `schemas=true` that is new to a topic, and has no rows there, reads all of it once.
What a fix costs in availability is on [its page](bugs/README.md). The largest: a crashed Go consumer's successor waits up to 5 s, and an import after a lost etcd sends more copies their rows again.
A file sink's successor [fills the numbers that were reserved](bugs/unacknowledged-markers-reused.md), so with a bucket 50 ms away it recovers from a crash in 10 s, where it took 7.
After a restore of etcd, the store [collects no garbage](bugs/restore-releases-history-of-later-export.md) until an import, or for `--hold-ttl`. The [witnesses](witnesses.md#what-it-costs) take a few small reads and writes, and each update takes one more round trip.
A puller that is cut off from a storage node [is left sooner](bugs/pullers-fail-in-scan.md), so a partition of 1 to 2 s now makes its heirs register its slices.

## Since `f4bab5e9`

Each bug's page has its own cost. These are the ones that users can notice. Only those with figures were measured, on a busy machine.

On idle cores, `pullers-fail.yaml` has a lag p99 of [3.4 to 3.5 s](checks.md#the-last-runs), where `f4bab5e9` had 2.7 to 3.0 in three runs and 3.6 in three others. `larkspur-tables.yaml` goes live in 1.24 to 1.26 times the floor, where it took 1.20 to 1.22. Neither pair was run alternately, and neither cause was traced.

| Area | Cost |
|---|---|
| [Seeks and changes](debts-follow-tables.md) | They wait for TiDB's present definitions. A seek scans the tables whose DDLs it skips, or all if that history is gone. A narrowing change or a removal of keys fails for up to a minute while a puller is silent. After a seek past a drop or a rename, a whole copy has no watermark until the time of the request. An export of tables asks PD for up to 1 s more a page |
| [Imports](proving-imports.md) | More tables are scanned at an import's end. Each puller reads one key of each table in the background, for at most 2% of the time: a pass took 13.3 to 13.9 s for 2,000 tables, and 70 s for 10,000. All tables wait while an import cannot be recorded. Each run of Lightning or BR has the tables of its last run and its last two days scanned again, and all that had rows after a gap in etcd's history. Each puller reads the definitions twice more for a restore. Each pass now also reads the definitions, which took it from 25 to 54 s for 5,000 tables (one run), and a restore rescans any table that was renamed since the last pass |
| [Narrowed streams](lineage.md) | They write their record at DDLs, and cannot pass those without etcd. 50,000 narrowed tables add 367 KB. Until a new position or new rules are acknowledged, each opening reads the DDLs since the record's end. A change of a narrowed table's partitions writes the record. Archiving through a staging table into a sent table stops the stream once. A seek to before the rules scans every table, if one has inherited rules and there is a condition |
| [Tables that are held back](held-tables.md) | A look-alike, or a table that has had an excluded partition, is absent, under a watermark, until it is named. An online schema change of a narrowed table brings a scan. A subscription that excludes a table by name is merged by one puller for each part, even for the Go client |
| [Sealed positions](sealed-positions.md) | A position in mid-table is about twice as long. Each part reads all of a table with withheld rows that spans parts, which the forecast does not count. A change of parts in mid-snapshot scans such a table from its start |
| [Possible copies](held-tables.md#twins) | Excluding or removing a table is refused until its younger look-alikes are named, if they are empty, have no clustered key or share its rows. That can meet the `--remove-table` that a stopped replica advises. The comparison takes up to 40,000 reads of one row. A replay from before the rules lacks a look-alike that had been dropped by then |
| [Definitions](bugs/definitions-have-no-budget.md) | A puller whose definitions take over half of its limit refuses streams of tables, and one of 128 MiB holds about 55,000 columns. A long backlog of DDLs reopens legs each time that it fills its share |
| [Crowded pullers](crowding.md) | Where live work leaves almost no CPU, a scan of tiny shards is five to ten times slower, a light stream lags up to 0.5 s more, and a frozen puller with no ready heir is left up to 1.5 s later |
| [Hot keys under API v2](bugs/hot-key-outgrows-the-disk.md) | The store sends their old values twice |
| [Scratch files](bugs/pullers-fail-in-scan.md) | Those that live over a second always reach the disk: 16 GB in 136 s of `pullers-fail.yaml` on a trial build, where it was 12 (one run each) |
| Scan slots | A full shard of busy `r` keys may keep all of its node's slots busy. If a puller dies while etcd is down, its share is idle until etcd returns |
| Huge transactions | A read of history behind their locks takes up to 16 MiB. In `huge-transaction.yaml` the held subscription's lag p99 went from 36 s to between 39 and 41 |
| Many consumers | A leg that a crowded puller has really lost is reopened up to 9 s later. Slow consumers that return can keep two ninths of the room for large messages, for up to 16 s |
| [MariaDB](bugs/mariadb-computes-other-values.md) | It lacks the virtual columns that it might compute otherwise |
| [Topics with no snapshot](bugs/unsnapshotted-topic-keeps-truncated-rows.md) | Each table is scanned once when its rows must first go, and no part delivers meanwhile. After a seek forward, none delivers until the skipped changes have been read. The register keeps the keys of rows that went unseen. A clear of raw keys in Debezium scans them once more. Withholding such a table's key takes new topics |
| Leases | A sink gets none from a puller that has not heard from etcd for 5 s. A puller without etcd stops granting them once a subscription has been both taken over and deleted |
| Restores | A cluster that is thrown away with held subscriptions holds history for `--hold-ttl`. A process that has not reached PD for a minute starts no sink |
| Files | The readers fail for all of a subscription's tables during an import. Parquet rows of 8 to 512 KiB get up to four times as many row groups. With rows of 1 MB there are 30 files for 8, and 24% more bytes (one run). The sink stops when etcd is 75% full |
| [Replicas](replica-rules.md) | A MySQL that does not sync each commit is acknowledged 1 to 2 s later. A long reader of `fairfeed.replicas` delays DDLs, and other readers then queue for up to 32 s. A replay in which all of 100,000 rows collide [took 24 s](bugs/colliding-replay-crawls.md) in MySQL, where 20,000 took about 2 in `f4bab5e9` (one run each). In MySQL a table that somebody has locked exclusively delays each commit by a second. Widening a column rewrites its table, with no watermark meanwhile. Each chunk of deletes takes three more round trips, which was not timed. Sound tables from `9d9df55`, or that an earlier release imported, lose their watermark until a snapshot |
| [Kafka](partitions-across-keys.md) | About 30 bytes a record. After a table's key changes, its records go to every partition. Requests are about 1 MB. A change of columns scans its table with no snapshot too. A process's parts read a clear at the pace of the slowest |
| [A replica's DDLs](bugs/restore-past-acknowledgement-goes-unseen.md) | Each takes two writes to the catalog and two to the ledger, so it waits while etcd is away or over 75% full. 150 `CREATE TABLE`s took 7.7 s where they took 2.1 (one run each, with a view for each that has since been undone) |
| Statuses | A cluster's status calls each process that runs a sink, and is not settled while one is out of reach. `describe` can wait 1 s just after a puller has started |
| Webhooks and topics of several parts | A change or seek waits for each part, for up to 15 s |
| [The ledger](bugs/empty-puller-serves-restored-pd.md) | After PD has restarted with no puller running, streams can wait 75 s where they waited 3 |
| [Repairs](verify.md) | One extra row at a replica reloads its table, with no watermark meanwhile |
| [Streams at a DDL](bugs/stream-deadlocks-before-a-ddl.md) | A piece that waits there for 1.4 s opens a new leg. A sink that is stuck at one notices a remedy up to 12 s later |
| Protocol | It is 7, since a merger of `f4bab5e9` would drop rescans in silence. Go programs must be rebuilt, and streams may wait for the last puller of an upgrade |
| Formats | Exports 5, Kafka's register 2 and replicas' progress 2, at which `f4bab5e9` stops. The catalog, import records, the ledger and its notes gain fields |

`TestReplicaRates` with 100,000 rows, in thousands of rows a second, alternating. It was run before the fixes of single values.

| | `f4bab5e9` | With the replicas' rules |
|---|---|---|
| MySQL: snapshot | 35, 36, 48 | 35, 35, 38 |
| Changes | 17, 21, 23 | 18, 22, 19 |
| PostgreSQL: snapshot | 64, 55, 66 | 61, 75, 66 |
| Changes | 29, 29, 22 | 30, 37, 37 |
