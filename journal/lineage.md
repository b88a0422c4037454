# Rules that follow renames

`--columns` and `--where` go by names, and names move. A rename, a shadow table, a seek past a rename and a replay from before one each sent what was withheld. Only the last option below was built.

| Option | Why not |
|---|---|
| Refuse a rule for one table beside a wildcard | It breaks the manual's own example, and does nothing for columns |
| Stop at every new table | Ordinary SQL would stop streams |
| Refuse a seek or a change that passes a rename | It needs history, which is gone just when a seek is most needed. A consumer's own older position gets round it |
| Pin what is withheld by id at `create` | `TRUNCATE` and conversions change ids, and later tables have none. A change of rules could not tell which pins to drop |
| **Store the other names by id** | The rules stay the only word on what is withheld: remove `!ssn`, and the column that was `ssn` comes |

## How it works

A table's or a column's *aliases* are the names under which the rules have narrowed it. Its view is what all of its names allow.

- Each alias has the timestamp of its DDL, and counts only from then. Otherwise a part that reconnected before a rename would see no difference at it, and not scan the table again.
- The exception is the names that it had when the rules were set, which hold for all its past. Whoever wrote `!tax_id` meant that column. A copy that is behind such a rename is scanned again, since nothing says what the former rules knew.
- Tracing a DDL twice gives the same aliases, since each step goes only by [what was known by its time](bugs/reconnect-narrows-whole-table.md). And two lineages merge by union. So parts, peeks and seeks store theirs in any order. A stream stores what it has learned before it passes the DDL on. One that opens past the acknowledged position traces the gap first, since an import or a restore may have brought an older lineage. After a change, a create or a seek, that gap [begins where the lineage ends](bugs/swap-during-change-empties-table.md).
- A list or a condition that a change writes for one table replaces what that table has inherited. It is remembered by the rule's hash. A timestamp would not do: a position can pass it before the change is heard, and the copy would miss its scan.

## Copies

The store does not say where an `INSERT … SELECT` got its rows, and the tools' names for shadow tables can be set. But both tools create the table with the original's columns before they alter it. So at first a new table with a narrowed one's columns inherited its rules.
That narrowed a twin that was meant to come whole, which seemed the safe mistake. A table with a rule that the other lacks is no copy of it, or shards with a condition each would get them all.

An independent test showed that this mistake is not safe enough: it [emptied a table](bugs/online-alter-empties-table.md), [narrowed an old one](bugs/seek-back-narrows-older-table.md) and [stopped a stream](bugs/new-audit-table-stops-stream.md). Such tables are now [held back](held-tables.md).

## What it does not do

- A stream that meets a column's rename still stops if the two names disagree. `!*_new` may be waiting for `total_new` to become `total`, and dropping that column in silence would be wrong too.
- It cannot see values that a statement copies to another column or to a table of another shape, or a column that is both added and renamed in history that is gone.

## Leads that were ruled out

| Lead | Why it stays |
|---|---|
| One `ALTER … DROP a, ADD b` stops a stream as a possible rename | Its two definitions are those of `CHANGE a b` with a conversion, which gives the column a new id. It stops only if the two names disagree, and the remedy is that of a rename |
| Where history is gone, a dropped withheld column has every newer column withheld | For the same reason, any of them may be that one. `describe` names them, and listing one sends it |
| `!password`, given before any table exists, ends a consumer's stream if another table has a row first | Until some table has that column, it may be a misspelling of one of this table's. The error names the remedy, `!password*` |
| A sink that its rules have stopped never says `stopped` | It does retry, and goes on by itself after the change. The subscription is `failed`, with the reason |
| `--where` on a `FLOAT(7,2)` leaves out rows that MySQL selects | So does TiDB: in its [issue 40488](https://github.com/pingcap/tidb/issues/40488), `a = 13.33` finds no row of a `FLOAT(5,2)` |
| The upgrade changes which rows `--where` picks, and scans nothing | Those copies were wrong already, and a scan at an upgrade would clear topics unasked. The changelog says which tables to rescan |
| A stream sends no heartbeat while it binds a long condition for many tables | They now [share one binding](bugs/where-list-is-copied-for-each-table.md) |

## Cost

Each batch of DDLs that teaches a stream something is one write of the subscription's record, and the stream waits for etcd there. Under a rule that picks tables, that includes any new table.
50,000 tables with a name and a withheld column each take 367 KB (`view.TestTheLineageOfManyTablesFits`).
