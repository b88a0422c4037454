# Tables on their way to sinks

**The problem.** Sinks took only keys. And each part of a stream comes to a schema change in its own time, so one that truncated a shared table took away rows that another had written since.

## The contract

A writer still gets changes as they are stored, and before them a `Schema` with a decoder that never changes. So a writer decodes on as many goroutines as it likes, and can queue or spill rows in their smallest form.
Giving writers decoded rows was the other choice. It would have put all decoding on the stream's one goroutine, and made each writer copy the values that it keeps. It was not built.

Refused rows are found by one rule, `Sifter`, in the webhook and the PostgreSQL sink. The webhook used to go back to a full batch after each refused row, which sends a run of bad rows once for each of them. A replica still halves by itself, since each half carries how it is to be written.

## Parts at a schema change

| Way | For | Cost |
|---|---|---|
| Versions: each part stores the definitions, and clears its own keys below the DDL's timestamp | Files | A reader must put the parts together |
| A barrier: part 0 has the change once all have acknowledged what precedes it, and the others wait for its acknowledgement | Webhooks, Kafka | Two rounds of writes to etcd for each DDL, and a stuck part holds the rest |

One round would do if every destination could drop a repeated change. A topic cannot. `TestNoRowIsLostAtASharedTablesTruncation` fails without either round.

Two things that I had wrong:

- I took a checkpoint to come just below every schema change. It did not if the stream opened exactly there, and the barrier would have waited for ever.
- I first listed files by table id. But `ALTER TABLE … PARTITION BY` ends by giving a table another id and the same partitions, with no rescan. The comparison with MySQL lost three rows to that in one run. Files now go by physical id.
  For the same reason a lone part of a webhook also waits for its acknowledgements: a list of tables from before that step would have had the receiver drop the table.

## Adding a table while a part is behind

New rules take effect at each part's own position, and the barrier has kept the parts together only at the DDLs of the former rules. So part 0 could define an added table as it was after a DDL, and a slower part then wrote rows from before it.
I first took that for harmless, since the table's snapshot supersedes them, and let the test's receiver skip such rows. That was wrong. With one part stalled across five DDLs, a receiver got dozens of rows that fitted no table.
A topic kept that part's rows of a dropped and a truncated table for good, since only part 0 deletes those, and it never saw the DDLs.

| Way | Verdict |
|---|---|
| The slow part drops an added table's changes up to part 0's position | Not built. It must remember both through a crash, and cannot drop rows of an exact snapshot |
| The change waits until the parts are level | Not built. Removing a table is how one frees a stuck part |
| Every part goes back to the slowest | Not built. It repeats more than is needed |
| Part 0 alone goes back, and those that are ahead wait for it | Chosen. They already waited for a part 0 that was slow |

It goes to one timestamp above the slowest, since a part that stands just below a DDL may have let part 0 make it. The cost is that part 0 takes over afresh at each change in place, and after one of rules repeats what it was ahead by.
Like any position that goes back, that outdates earlier exports, as the change itself does. `TestTablesAreAddedWhileAPartIsBehindTheirDDLs` has the cases.

## Parquet

Columns have TiDB's ids as their field ids, so no DDL rewrites a file. DuckDB's `read_parquet` takes a map from ids to names, types and defaults. Spark gives NULL for a missing id, so its reader groups the files by layout.

An open Parquet writer holds megabytes, and a stream may mix thousands of tables. So rows are gathered by table on the scratch disk, and three files are encoded at a time.

`BenchmarkTableSnapshot` in `sink/files` writes sysbench's rows through one part. These are thousands of rows for a second of CPU, in three runs each on three shared cores of a 2.8 GHz Xeon:

| Step | Rate |
|---|---|
| At first | 190 to 222 |
| The memory of rows that have gone to disk is used again. Each row had allocated 1,240 bytes | 251 to 267 |
| Snappy at its quicker level. The library uses the slower | 364 to 422 |
| No levels are set on columns that are never null | 424 to 537 |
| zstd at its quickest, before that last step | 321 to 340 |
| The library alone, given four columns as structs, with the quicker Snappy | 1,009 to 1,050 |

What is left over the bare writer is decoding, six further columns, and the trip through the disk.

| Output for a byte of | Slower Snappy | Quicker Snappy | zstd |
|---|---|---|---|
| sysbench's digits | 0.80, at 127 MB/s | 1.00, at 557 | 0.45, at 128 |
| Small JSON objects | 0.26, at 433 | 0.28, at 953 | 0.16, at 264 |
| English | 0.46, at 213 | 0.55, at 375 | 0.39, at 133 |

The slower Snappy is seldom the best trade, so the quicker is the default, and zstd an option.

A flush of 1,000 tables with a row each takes 1.1 to 1.3 s in a local folder. Finishing 16 small files at once in place of 2 gained next to nothing there (it was 1.1 to 1.4 s). It is for a bucket's round trips, and was not timed on one.

## Transactions in a webhook

Lanes order only each key, so `transactions=true` has none, and one request in flight. A request of 1,000 rows for each round trip is then the limit, where eight lanes allow eight.
A transaction that is too large for a request continues in the next, since no receiver takes a body of any size.
