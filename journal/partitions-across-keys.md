# Partitions across a change of key

## The problem

When a table's key changes, the sink deletes each row and writes it again. A reader that goes by the record's key sees two different rows, and any order is right.
Flink and Kafka Connect go by values, and see one row. Kafka has no order across partitions, so a copy ends right only if **every partition that has any record of a row ends with its last state**.

I first took this for a matter of one id. But a table that is swapped in by a rename, as online migrations do it, has another id and the same name, and readers know only the name.

## Options

Only the last two were built, and none was timed.

| Way | Verdict |
|---|---|
| Hash the values without their schema | Moves every key of existing topics, and fails once the key gains a column |
| Hash by the old columns for good | Once they are no key, an update can move the row |
| One partition for each table, as TiCDC does | Always right, but not for topics that exist, and one large table gets one reader. `partition-num=1` gives it |
| Trim the old records | Does nothing for a reader that is running |
| Stop at such a DDL | Rejected at first, since `ADD PRIMARY KEY` is ordinary SQL. It is [now the default](bugs/replaced-key-repeats-rows-in-partitions.md), and the last way must be asked for |
| Hash by the first key, as it was written then | Chosen while the present key includes it. Equal keys then have equal hashes, and no existing key moves |
| Write each record to every partition | Chosen otherwise. With no state for each row, nothing else reaches its earlier records |

## What the last way costs

The table's traffic is multiplied by the number of partitions, until its topic is made anew. A reader may see a row go back while one partition lags, as after any repeat.
A reader with a separate state for each partition, such as a table of Kafka Streams, was right before and now holds each row several times. That is the worst of it. We chose for the readers that the manual names.

Migrations often add the key just after `CREATE TABLE`. So a purge notes whether it met any record, and a key that never had one leaves no trace.
