# DDL messages that leave their readers right

`from-ticdc` writes `ddl=true&readers=events`. Readers of events get no row twice, so nothing mended a wrong message, and six finds followed.
The rule now: **a message takes rows away only if they are gone or come again, and finds a column by its id.**

## Which column became which

TiDB gives a converted column a new id, so `DROP a, ADD b` and `CHANGE a b BIGINT` have the same two definitions.

| Option | Result |
|---|---|
| By place | What there was. It filled a refund from a weight |
| By name | Right for TiDB, which refuses `DROP a, ADD a`, but still a guess, and no help for a rename |
| Send the rows again at every conversion | Always right. But a plain `MODIFY` would give TiCDC's former readers a whole table as inserts |
| By the DDL's own steps | Chosen. While TiDB fills the new column, `change_state_info` names its source |

The first guess was that the store has only the two ends of a DDL. The steps were there all along, and were thrown away as having no public change.
If a column goes and another comes, and the steps do not pair them, the table is emptied and its rows come again. So it is for a conversion to or from `TIMESTAMP`, which depends on a session's zone, and for rows that arrive from another table.

## What readers have

Routes, rules and seeks change a table with no schema change, and an archive's readers have tables that the source lacks. So the register has the definition that was last announced under each name.
A list never changes partitions, since the rows that a reader has need not fit. One case has no right message, and stops: a sink of events that skips drops and not truncations, when a partition is truncated after another was dropped.

## Going back

| Option | Result |
|---|---|
| Know a seek by its generation | An import keeps that, and a successor begins at 1 again. So the sink goes by the list's timestamp: a restart repeats at most the very next DDL |
| Undo the DDLs by `ALTER` | The reader's rows are of later. They need not fit the earlier table, nor one on the way, such as a unique key that was added and dropped. Only an archive does so, since its rows cannot come again, and it [keeps the later types](bugs/seek-back-narrows-archived-column.md) |
| Drop the table, create it and send its rows | Chosen |
| A generation in every message's key | A DDL that is repeated across the upgrade would run twice. So keys change only once the stream has gone back |

A table that was created after the seek's target stays until its `CREATE` comes again, and is dropped just before. The same now frees any name that only readers still have.
A row may come both as a change and in the scan, as whenever a stream lags. The record's key says so, but the oracle's MySQL has no `_tidb_rowid`, so it doubles such a row in a table with no key.

## The oracle

`TestAReaderWhoRunsTheMessagesHasTheSourcesRows` has a MySQL run the messages and apply the rows from Apache's broker. It compares every table with the source's at the first watermark after each DDL.
Six readers are of events, and two of copies. CI plays 24 random DDLs, and `-ddls` more.

One run had 1,000, and the reader was right after each. No DDL stopped a sink:

| DDL | Played | Stops |
|---|---|---|
| Columns, keys and indexes | 363 | 0 |
| Renames and swaps | 166 | 0 |
| `CREATE TABLE` | 127 | 0 |
| `TRUNCATE` | 108 | 0 |
| `DROP TABLE` | 107 | 0 |
| Partitions | 107 | 0 |
| `EXCHANGE PARTITION` | 22 | 0 |

Those topics had one partition, and the subscriptions `--renames=drop`. With more partitions a replaced key still stops a sink of copies, and without that flag a rename out of the rules stops any.
