# An independent check of the promises

A model that wrote none of the code listed what the requirements and the manual promise. It recorded what clients sent and got back while things failed, and judged the record with a checker of its own.
That checker is not in this repository. It uses the lab's store, and shares no logic with the product, the lab's checks or the history check.

It found no lost, wrong or misordered row that was fairfeed's doing. One promise of timing was broken, and the lab's SQL front had a fault.

## What a run does

Three pullers, a real etcd, a second cluster of one puller, MySQL and PostgreSQL share four cores with a store of four nodes and 120 shards. The load is small: about 150 raw changes and five SQL transactions a second, for about twenty subscriptions.

1. It times the standing streams beside eight snapshots and leader changes, through a kill, through a freeze, and through a rolling restart.
2. For 140 s it kills, freezes and cuts off pullers, nodes, PD, etcd, both databases and consumers at random. Pullers return with their own, an old or an empty disk. Meanwhile it seeks, rescans, changes keys and parts, runs DDL, and moves a subscription between the clusters.
3. It gives both databases an old disk, and etcd an old and then an empty one, and does what the manual and the errors say.

Raw keys are judged against what their writers sent and were told. Tables are judged against MySQL's own `SELECT` after each numbered transaction and each DDL. The store's record supplies only the commit timestamps that no writer was told.

## The runs

| Seed | Commit | Raw changes written | SQL transactions, and DDLs | Raw rows received | Watermarks | Reads of replicas | Faults of servers and links | Seeks, changes and moves |
|---|---|---|---|---|---|---|---|---|
| 1, with 60 s of faults | `171587d3` | 38,168 | 1,470 and 10 | 342,599 | 19,805 | 1,807 | 29 | 17 |
| 2 | `171587d3` | 48,355 | 1,768 and 15 | 463,478 | 23,272 | 1,803 | 51 | 40 |

Consumers were also restarted or cut off 57 and 123 times. The two runs overlapped on the same cores.
Their lag p99 beside scans was 1.1 and 0.6 s. The longest lag was 0.7 and 0.4 s in a kill, and 1.3 and 0.8 s in a freeze.

Two more runs gave no verdict, through the check's own mistakes. Seed 1 first expected pullers to exit at an empty etcd, but they stay up and ask for a restart.
Seed 3, on `ae6a13f0`, restored replicas from backups older than the store's history. They rightly stopped, and the check waited until its time was up.

The history check also ran one upgrade under load, from `9638e84` to `c409c62e`, with `--seed 43001 --extras all,-tables`. It passed, with 20,020 transactions, 851,186 rows read and 508 faults.
Its streams were **still not fresh 80 s after the last fault**, on four cores that another run shared. That is [a known issue](bugs/slow-recovery-after-random-faults.md), but this case was not traced.

## Each promise

| Promise | How it was checked | Verdict |
|---|---|---|
| Complete | Every change at or below each watermark had come. Across a seek, change or import, only the copy is judged | Holds |
| Snapshots, clears and changes leave a right copy | Every key is compared at each watermark, except during a replay | Holds |
| At least once, and nothing uncommitted | Each row has the value and the timestamps of a write | Holds |
| Ordered per key | No step back or repeat without `Opened` or `Rewind`, and no change below a checkpoint | Holds |
| Monotonic | Over all streams of a generation, also with no position | Holds |
| Previous values | Each is the version before | Holds |
| An acknowledgement lasts | No later stream opens below a confirmed one, until etcd is restored | Holds |
| Whole transactions | Over gRPC and in Go's batches, each has all its rows, in commit order. Batches repeat nothing | Holds |
| Keys only | The first five, and no value comes | Holds |
| Shared scans | The first five, for newcomers whose status says that they share | Holds |
| Free parts | Four workers take three parts. Each key is in one, and no worker gets a row after its successor | Holds |
| One owner | A second cluster's `create` is refused. After `import --claim` the former owner sends no row behind the new one's, and the copy stays right | Holds |
| Tables by name, with DDL | A copy built from typed rows equals MySQL's at each watermark | Holds, except during one DDL that the SQL front got wrong |
| MySQL and PostgreSQL replicas | Whenever a reader sees a watermark, a database's tables are the source's as of then, with one to three parts | Holds |
| Webhooks | The readers' rule gives the store's rows whenever the manual calls the copy whole | Holds |
| `verify` | It passes four replicas and a file sink, and names a planted row in two | Holds |
| Lag under 5 s beside scans and leader changes | The worst stream's p99 | Holds at this size |
| Second copies | The longest lag in a kill, and Go consumers' in a freeze, is under 5 s | Holds at this size |
| A rolling restart | The longest lag of consumers that keep their session and position is under 5 s | Holds at this size |
| A new consumer waits at most 5 s | From `Opened` to the next event, in that restart | **Broken** on `171587d3` |
| No silent stall | Everything catches up after each step, and no puller exits unasked | Holds |

**The checker can fail.** Each run spoils copies of its own record in 26 ways, and each must be caught under the promise that it breaks. All were, in every run.
They include lost, late, repeated and wrong rows, early and falling watermarks, a stray clear, half a transaction, a forgotten acknowledgement and two consumers at once.

## What it found

- **In a rolling restart, a new session waited up to 10.3 s for its first row,** and that consumer's lag reached 8.3 and 11.0 s in the two runs. By reading, each puller that starts holds new sessions for 5 s, and the waits add up if `cluster wait` returns sooner.
- **The SQL front landed `TRUNCATE PARTITION` as a drop and a create of the whole table,** so seed 1's typed copies lacked the table for a moment. It first looked like a wrong copy.
  `convertRows` takes missing rows for a change of key, so by reading `DROP PARTITION` does the same. Tests through that front had therefore not tried these two on a partition with rows.
- **The manual left out a step.** After etcd is lost, the pullers must be restarted before an import.

## After the fixes

Seed 9 on `045818dd`, with 26,707 raw transactions and 1,666,571 rows read, kept every promise in the table. A new session's longest wait was 5.3 s, which the checker allows.
The checker caught only 25 of its 26 planted faults in that run. It missed lost webhook requests, so that run's verdict on webhooks is weaker.

That record is gone, so we read the checker's two successors. Both compare a webhook's copy at its watermarks, and neither asks for each change. A lost request then shows only if none of its rows is overwritten or repeated first, so we infer that those were.
The history check's `complete` asks for each change of raw keys. For tables `TestAWebhookGetsEveryChangeBeforeItsWatermark` now does, with changes that leave no trace in a copy. With a tenth of the requests dropped in real pullers, it named 14 lost changes of 100.

## Not checked

- Lag at full size, 20,000 moves in a minute, the ten minutes for a queued task, pacing, refusals, priorities, the scan cap and memory limits.
- Kafka, S3, Parquet, the PostgreSQL table of raw keys, HTTP, gateways, TLS and tokens. Files were judged only by the product's own `verify`.
- `--columns`, `--where`, keys-only tables, imports by TiDB, and types other than integers, decimals, dates and text.
- What a replica shows while it has no watermark, and when exactly a DDL falls between two transactions.
- PD with an old or empty disk, since the stand-in keeps the rows there. A database with an empty disk, and etcd with several members.
- Faults of over 13 s, lost history, long transactions, keys that begin with `r`, and how many reads a shared scan saves.
- Anything on a real TiKV or TiDB.
