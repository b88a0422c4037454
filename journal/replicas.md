# Replicas of tables in MySQL and PostgreSQL

TiCDC's users mostly send tables to MySQL. Its reported faults fall into a few kinds: unique values that move, tables with no key, DDL whose text does not run downstream, and DDL that is lost or repeated in a crash. With one sink for each table's raw keys, 43 of 300 reads saw half a transaction.
[The manual](../docs/replicas.md) describes the result. Unless a figure is given, an option below was reasoned about and not built.

## Finding a row

| Option | Outcome |
|---|---|
| By all its columns, with `LIMIT 1`, if it has no key | A scan for each delete, and a rolling snapshot's repeated row would be doubled |
| By any unique key, and by a hidden column only if there is none | After `DROP PRIMARY KEY` the stored rows have no ids. Adopted tables must live with that |
| By what the store's key holds: the clustered key, or else the row id in a hidden column. **Chosen** | Never changes unless TiDB rewrites the table. It costs one more index |

Partitions are a hidden column too. PostgreSQL cannot run MySQL's expressions, each server hashes `KEY` in its own way, and `EXCHANGE … WITHOUT VALIDATION` puts rows where no expression would.

## Unique values that move

`REPLACE` is right as long as the replica's constraints are no stricter than the source's, and loses rows in silence otherwise. So a chunk first deletes each row that gives up a unique value, and then upserts. A collision after that is a real one, and stops the sink. Rows give way only while they are known to be stale. They once did in a replay too, [which lost some](replica-rules.md).
A transaction that outgrows a chunk has its new rows wait on disk until all its deletes are done. [A window](replica-window.md) has since replaced the chunks.

MySQL's upsert overwrites whichever row collides, on any index. An assignment that overflows unless the keys are equal prevents that. Two things went wrong:

- The guard first assigned the table's first column. MariaDB then kept the **old** value if that was a blob. We first blamed its check of JSON, which refused such a row. The guard now assigns a column of the key.
- Legs had begun to leave out the rows that updates replace, unless a subscription asked for them. The test that reverses 6,000 unique values found it.

## Schema changes, once

The server stores what each table is like, and the sink derives what is due from that and the stream's definitions. Creation, DDL, seeks, changes of rules and adoption are then one comparison.
A plan that is stored and rolled forward would also run once. But a DDL that the server refuses would then block its own remedy, such as leaving the table out.

A stream that resumes before a DDL lists the old definitions first. So the comparison waits for the next row or flush, or it would undo the DDL and repeat it.
Two tables that swap names may have equal definitions, so an empty table is renamed in the same statement, as the witness.

## Parts

A subscription's parts divide keys by hash, and know nothing of indexes. A table with a unique index would be spread over all of them, and a clear could not tell whose rows are whose.
So a replica reads one stream, and divides the rows among connections itself. A DDL then needs no barrier between processes, and all the parts reach the same watermark, so that a reader can still tell when no transaction is split. The cost is that one goroutine decodes every row.

## Speed

[performance.md](../docs/performance.md#replicas) has the method. The sink, the store and the server shared three cores of a busy machine, and each share is of a bare writer in the same run.

| One part, 400,000 rows | MySQL | PostgreSQL |
|---|---|---|
| Changes | 95%, 77%, 116%, and later 75%, 71% | 89%, 95%, 105% |
| Snapshot, into a table with its indexes, as in `dc4fe0c9` | 56%, 59%, 56% | 56%, 52%, 64% |
| Snapshot, with the non-unique index built at the end. **Chosen** | 75%, 74%, 67% | 78%, 105%, 104% |

Building indexes last has a price: a value that is too long for an index in PostgreSQL then fails the DDL, and cannot be passed as a row.
MySQL's snapshot uses `INSERT`. `LOAD DATA LOCAL` is off by default, and turns errors into warnings.
