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

## Twice the release's rate

Four of those rates fell short of their aim. Part of that was the benchmark: a puller lets its first newcomer in slowly, for about 1.3 s, and a snapshot counted as done only at its acknowledgement, up to 2 s after its last row. So each run now begins with a webhook's, in both builds, and has 5 million rows or 2 million changes, as when the aims were set.
That alone gave canal-json 2.0 and 2.2 times, HTTP's changes 3.7, and Parquet's snapshot 1.5. Three more runs put canal-json's snapshot at 1.8 to 2.0.

| Change | Alone, in two or three runs on a busy host |
|---|---|
| Parquet's values are converted in place. A `parquet.Value` has six fields, so every return and append copied it through memory | 4.1 and 3.9 µs a row to 3.5 and 3.6. 660 and 801 thousand rows a second to 843 and 810 |
| A batch is sorted as its changes arrive, and holding them reads no clock | 0.1 to 0.4 µs a row in Parquet. canal-json's changes went from 323 to 320 in one pair, and other pairs were disturbed |
| A snapshot's end is flushed at once | Parquet: 796 and 853 to 952 and 1,041. It is 1 s of latency, and no throughput |
| Kafka's own producer | canal-json's snapshot: 412 to 511 before, and 630 to 668. Changes: 320 to 407 in one pair |

### Kafka's own producer

A trace showed the client's goroutine for the one broker busy for 88% of a snapshot: it copies each record into the request, and compresses. Our pieces of snappy hardly helped, since waking a core took about as long as the batch.
Larger or smaller blocks, more of them, no draining between two writes, helpers that steal pieces, and a longer flush interval each changed the rate by less than the noise. So did warming the cache in `change.Filter`.

So the sink builds batches itself, and keeps its own sequence numbers. The client still connects, signs in and finds coordinators. It commits only once every batch is confirmed, so a mistake in its retries can cost a restart, and no row.
It costs 360 lines, and uses the first protocol of transactions, in which it adds partitions by a request of their own. With no linger, a quiet stream's records go at their commit.

At first a round of 4 MiB was encoded only once the last had been confirmed, and the rates below are of that. A real broker then stood idle meanwhile, so the two now overlap.
With 4 MiB that took three parts with rows of 60 KB to 142 MiB of 128. With 3 MiB they peak at 111 to 118, and with the client's producer at 105 to 112. A distant broker gets one round for each round trip, where the client had 5 MB in flight.

### Measured

Six cores, three alternating runs, `ef3b092d` first. Counts were checked in every run, Parquet's digests were equal, and so were those of all records read back from Apache's broker.

| Thousands of rows a second | `ef3b092d` | Now | Gain |
|---|---|---|---|
| canal-json, snapshot | 253, 248, 272 | 630, 655, 668 | 2.6 |
| canal-json, changes | 145, 140, 141 | 351, 188, 388 | 2.5 |
| Parquet, snapshot | 425, 440, 426 | 1,090, 1,069, 1,079 | 2.5 |
| Parquet, changes | 167, 164, 194 | 489, 148, 484 | 2.9 |
| HTTP, changes | 135, 140, 199 | 454, 467, 508 | 3.3 |
| Seconds among 300 DDLs, Parquet | 18.3, 20.0, 19.4 | 1.7, 2.7, 1.6 | |
| The same, Kafka with four parts | 9.8, 11.2, 9.3 | 1.3, 1.2, 0.5 | |

Other programs were on those cores during the runs of 188 and 148. These are from a quiet host:

| | `ef3b092d` | Now | Gain |
|---|---|---|---|
| canal-json, snapshot | 276, 293, 305 | 814, 696, 729 | 2.5 |
| canal-json, changes | 158, 156, 166 | 388, 287, 396 | 2.5 |
| Parquet, snapshot | 369, 513, 551 | 1,331, 1,405, 1,385 | 2.7 |
| MySQL, 200 tables, one part | 9.5, 9.6, 10.0 | 45, 45, 47 | 4.7 |
| The same, four parts | 30, 28, 31 | 110, 102, 112 | 3.7 |
| MySQL, a unique index, four parts | 16, 17, 19 | 54, 45, 53 | 3.1 |
| PostgreSQL, 200 tables, one part | 6.0, 6.9, 7.0 | 61, 50, 57 | 8.3 |
| Seconds among 300 DDLs, MySQL | 23.3, 23.3, 22.2 | 5.8, 6.2, 5.8 | |
| The same, PostgreSQL | 16.8, 16.6, 14.9 | 4.4, 4.3, 4.1 | |

`verify` passed after each run of the new build's replicas. The old one's runs over 200 tables were cut off before theirs.

With the overlap, two more runs gave canal-json 772 and 696 for the snapshot, and 408 and 492 for changes. HTTP's snapshot was timed only while others had most of the cores: 66, 82, 80 against 185, 234, 200.

| One Apache broker on the same six cores, with its log in memory | `ef3b092d` | With the overlap |
|---|---|---|
| canal-json, snapshot, beside other programs | 138, 154, 196 | 188, 261, 297 |
| canal-json, changes | 128, 152, 131 | 203, 211, 207 |

Half the cores idle there. Timing each step showed the sink waiting for answers to its batches, 18 ms for each round, and hardly at all for the coordinator. A broker takes one connection's requests in turn.
Before the overlap, and with the tests' cheaper compiler for Java, the new producer was no faster there: 190, 136, 236 against 201, 211, 177.

## What stands in the way

- **No table is compiled.** Workers still decode to values and then encode. The prototype's programs took 368 ns where that takes 945, but covered only integer keys and seven types, beside a decoder that had to stay.
- **Parquet** keeps five of six cores busy between flushes. Of its CPU, 23% is in the library, 18% in decoding and 9% in walking the encoded changes. Half a second to start and one to acknowledge are a third of such a run. One table has one encoder, so a snapshot of a single table gains less.
- **Kafka** takes 6 µs for a snapshot's row and 10 for a change, in a flat profile: a third makes the record, and an eighth compresses. With changes, the workers idle while the next second of the store's time is gathered, which is a quarter of the run.

## What failed

Passing a DDL seemed to need no change for readers. Each of these was found by running the shipped readers, and each made the rule narrower:

1. Two lines for one id in a marker broke DuckDB's reader. A marker now has each id's last definition.
2. A reader of NDJSON expects every line to have its marker's columns. So lines are written by the new definition, and only a new column passes.
3. Only a column's first definition has its `added_value`, which the summing lost.
4. Readers know a DDL's clear by the schema's timestamp, which a later DDL moved. A marker now has the clears of one DDL at most.

So a DDL still flushes every table if it takes away rows that the marker has, brings a scan, or gives a column's name another meaning. Webhooks, and topics with DDL messages, keep their barrier.

## Files and the driver

Files take the rules, the pool, the spill, `Voided` and the judgement of restores from the driver. Their owner, coverage and recovery stay in their package. Each reads or writes a released format, by conditional creates that no other sink has, and no other package has a copy of them to delete.
