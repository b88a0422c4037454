# Blocks in place of rows, and DDLs that end one table's file

## The problem

One goroutine sorted, decoded and encoded all of a part's rows, so a sink used under two of six cores. HTTP parsed each row's messages only to print them. A DDL flushed every table, and 300 of them turned 100 Parquet files into 27,000.

## What was built

- **`base/ordered`** works on blocks side by side and hands them back in order. Plain gRPC, HTTP, `consume` and Kafka use it. It has no idle goroutine, and the caller works on the last block, so a quiet stream pays nothing.
- **HTTP's rows are JSON from the start.** They cross the process's own gRPC in one undeclared field.
- **A busy table's file takes piles of 512 KiB** as they come. Before, all encoding waited for the flush, and the stream waited for that.
- **One pool** holds every part's waiting rows, and `sorter.Piles` is the one way to spill by table or by key. Kafka's tally keeps its own file, which must outlast a restart.
- **`destination.Passer`** lets a writer take a DDL between two writes.
- **Sinks of tables acknowledge ahead of other consumers,** within the same budget, since the others still wait at a barrier.

## Measured

Six cores of a quiet host for the store, one puller and the reader, in three alternating runs. Kafka is a stand-in that discards, with `readers=events` for changes. Rows have 200 bytes.
Every run's rows were counted, and on a snapshot of 200,000 the two builds' HTTP, records and files had equal digests. Other sinks ran on other cores meanwhile.

| Thousands of rows a second | `ef3b092d` | `d528a176` | Gain | Must | Puller's µs a row, and cores |
|---|---|---|---|---|---|
| HTTP, snapshot | 162, 168, 175 | 584, 606, 592 | 3.5 | 2.5 | 8.1 to 4.0; 1.4 to 2.4 |
| HTTP, changes | 161, 161, 171 | 388, 354, 553 | 2.4 | | 8.6 to 5.5; 1.4 to 2.2 |
| Parquet, changes | 202, 189, 188 | 395, 386, 412 | 2.1 | 1.5 | 9.0 to 5.4; 1.8 to 2.1 |
| Parquet, snapshot | 407, 435, 455 | 610, 628, 820 | **1.4** | 2 | 4.6 to 3.8; 2.0 to 2.4 |
| canal-json, snapshot | 292, 325, 311 | 563, 515, 586 | **1.8** | 2 | 6.1 to 6.4; 1.9 to 3.6 |
| canal-json, changes | 143, 153, 163 | 233, 216, 242 | **1.5** | 2 | 10.1 to 12.0; 1.6 to 2.7 |
| `consume --json` | 399, 421, 438 | 609, 602, 574 | 1.4 | | |
| Webhook, unchanged | 705, 989, 920 | 886, 885, 906 | 1.0 | | 3.3; 3.0 |

| Seconds for 80,000 changes among 300 DDLs | `ef3b092d` | `d528a176` |
|---|---|---|
| Parquet | 24.1, 25.9, 25.9, in 27,060 files | 1.8, 1.9, 1.8, in 499 |
| Kafka, four parts | 9.9, 9.7, 9.7 | 1.2, 1.1, 1.3 |

Each change's gain alone was not timed, since no quiet cores were free. By CPU alone, on a loaded machine: HTTP took 8.7 µs a row, 5.3 with JSON made at once, and 4.4 with one field for a block's rows in pooled buffers.

## What stands in the way

- **No table is compiled.** Workers still decode to values and then encode. The prototype's programs took 368 ns where that takes 945, but covered only integer keys and seven types, beside a decoder that had to stay.
- **Parquet** spends 23% of its encoder in building `parquet.Value`s and 26% in snappy. The library takes nothing else, short of writing pages ourselves. A flush also stops the stream for the footers and `fsync`, so with one a second 2.4 of six cores work.
- **Kafka** gained cores and saved no CPU: each row is still a `kgo.Record`, which the client copies again.

## What failed

Passing a DDL seemed to need no change for readers. Each of these was found by running the shipped readers, and each made the rule narrower:

1. Two lines for one id in a marker broke DuckDB's reader. A marker now has each id's last definition.
2. A reader of NDJSON expects every line to have its marker's columns. So lines are written by the new definition, and only a new column passes.
3. Only a column's first definition has its `added_value`, which the summing lost.
4. Readers know a DDL's clear by the schema's timestamp, which a later DDL moved. A marker now has the clears of one DDL at most.

So a DDL still flushes every table if it takes away rows that the marker has, brings a scan, or gives a column's name another meaning. Webhooks, and topics with DDL messages, keep their barrier.

## Files and the driver

Files take the rules, the pool, the spill, `Voided` and the judgement of restores from the driver. Their owner, coverage and recovery stay in their package. Each reads or writes a released format, by conditional creates that no other sink has, and no other package has a copy of them to delete.
