# Tables in Kafka

## The problem

TiCDC's topics leave a copy right only for a reader who takes its DDL messages, and Flink 2.1 fails on canal's `ALTER`, on `TIDB_WATERMARK` and on Debezium's `op` `m`.
A reader who skips them keeps every truncated row for good. We wanted the default topic to hold nothing but rows, and still leave a right copy.

## Decisions

**Whatever takes rows away is spelled out as deletes.** Raw keys already find their rows by [reading the topic back](kafka-clear.md). A table's delete needs the whole old row, since Flink retracts by value.

| Where the old rows come from | Cost for each row | Outcome |
|---|---|---|
| The store, as of just before the DDL | A scan | Misses what a seek has skipped, and what a crashed owner wrote ahead |
| The tally, with each key's last value | 0.6 KB on disk for canal-json, and 3 KB with Debezium's schema | Not built: ten million rows would pass the default `--disk-limit` |
| The tally has offsets, and the partition is read again | 8 bytes more, and a second reading | Built |

The delete is cut from the last record's text, so it needs no old definition. A property test makes names and values out of the marks by which it cuts.

**A rename is a scan.** Rewriting the old topic's records under the new name would need every earlier definition, and a topic that has lost nothing.
The stream could already empty a table and send it again, so for these sinks the leg of schemas says that of a rename too. It took a dozen lines.
The first plan left `ADD COLUMN ... DEFAULT` alone, as TiCDC does. A reader then has NULL where `SELECT` has the default. Deleting and sending again would empty the copy at the commonest migration, so those rows are only overwritten.

**A register in Kafka says which topics to read.** With `{table}` as the pattern, any topic of the cluster might be ours, and a list in etcd would die with its subscription while the rows stay.
With the register, the start of every stream simply compares it with the list of tables. That one rule covers crashes, seeks either way, removed tables and successors.
Each entry has the topic's ends from when its table came, so dropping a short-lived table from a large shared topic reads only its own time. The price is one more topic to permit.

**Order is by the key's values, and the store's is by row id.** A key that is not clustered can leave one row id and come to another. So changes come in commit order, and a transaction's inserts into such tables wait for its deletes.
Parts divide the store's keys, so they could not keep that order, and are refused for those tables. Dividing by table would lift that.

**No tombstones by default.** TiCDC writes none, and we could not try its consumer on one. Compaction keeps the delete's record, with the old row, in its place.

**`BIGINT UNSIGNED` is not wrapped.** With `long` our record for the published row of 51 columns equals TiCDC's, but for `source` and `ts_ms`. But Flink would then hold -1 for 18446744073709551615.

## What the tests missed at first

400 random statements with failures left right copies even while the sink still got its changes in key order: row ids ascend, so key order is mostly commit order. The test of operations now moves a key to an older row id.

## Speed

Each version of a table is compiled once into the text between its values. `go test ./internal/sink/kafka -bench Tables` on one core of a busy machine, with sysbench's rows, snappy, and brokers in the same process that discard:

| Record | Rows a CPU second, two runs | Allocations for each |
|---|---|---|
| canal-json insert | 293,000 and 234,000 | Under one |
| canal-json update | 239,000 and 223,000 | Under one |
| Debezium insert, with schemas | 175,000 and 170,000 | Under one |
| The same without | 273,000 and 258,000 | Under one |

The profile is flat: decoding 7%, encoding the value 14%, snappy 15%, the client's copying and bookkeeping about 30%, and the slabs and their collection 17%.

`go test ./test/tables -run '^$' -bench Kafka -benchtime 1x` counts the whole puller, over a snapshot of ten million rows of 200 bytes and eight columns. One run gave 131,000 rows a CPU second, and 185,000 a second from one part.
The goal is a million on eight cores, which takes 125,000 a CPU second. Eight cores have not been tried.

### One part on several cores

The aim was twice the last release's rate in canal-json, from one part. These are thousands of rows a second on five cores, with 100 tables, 1.5 million rows, and brokers that are kfake. The builds did not alternate, and each first run was cold.

| Build | Changes | Snapshot |
|---|---|---|
| The release | 126, 137, 136 | 234, 237 |
| Workers decode and encode blocks of 64 KiB | 206, 244, 255 | 398, 415 |
| And a batch's pieces are compressed side by side, and plain text is copied whole | 212, 261, 258 | 401, 441 |
| Blocks of 256 KiB, which were not kept | 220, 256, 279 | 359, 398 |

Alternating on six cores of a quiet machine, changes went from 143, 153, 163 to 233, 216, 242, and a snapshot from 292, 325, 311 to 563, 515, 586. That is 1.5 and 1.8 times, so **the aim is missed**. One run into Apache's broker gave 344, on five cores.

What stands in the way is that a change costs no less CPU than before: 11.2 to 12.0 µs, against 9.4 to 11.4. Workers take 36% of it, the client's copying and snappy 23%, the goroutine that keeps the order 14%, and allocation 8%, at 2.6 KB a row. The client takes one record a call, and has one goroutine for each broker.

Reusing a block's slabs once the brokers have its records would save that 8% at most. It was not tried, since a slab reused too soon is a wrong record. Building whole batches on the workers would take the client's share off the ordered path, but means our own sequence numbers and retries.
