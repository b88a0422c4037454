# Swaps at a replica

## The problem

gh-ost and pt-online-schema-change end with `RENAME TABLE t TO old, shadow TO t`. A replica that repeats this [leaves its readers' views, grants and indexes on `old`](bugs/view-stays-on-swapped-table.md).

## Options

None was timed. They differ by whole copies of a table, and by what can go wrong.

| Way | Outcome |
|---|---|
| Rename, and make the views, grants and indexes again | Not built. PostgreSQL also has policies, publications, triggers, rules and functions that depend on a table, and each belongs to some other role |
| Keep the table, and scan both again from the store | Not built. A sink that began with no snapshot would lose its rows to a rename, and the table would be empty for a whole scan |
| Always keep the table, and copy the rows within the server | Not built. A swap of a large table would cost every replica two copies, though most have nothing to keep |
| Copy only if the server's catalog shows something added, and otherwise rename | Built. If nothing was added, no reader can tell the two tables apart |

The old rows go to a new table first, and then the shadow's into the kept one. Each copy commits together with the record that its origin stands for no rows. So after a crash each of the source's tables is in exactly one of the server's, and the rest is derived afresh, as for any DDL.
PostgreSQL empties, alters and fills the kept table in one transaction. MySQL commits the first two by itself, so its readers find the table empty, with no watermark.

## Swaps of several statements

At `RENAME TABLE t TO old` nothing says whether another table will take the name. So the sink renames, and remembers the name if the table had additions. If the name is taken within an hour, the table goes back. With no limit, a grant that was made on `old` a year later would pass to a new `t`.

A test of random renames found the one case that has two right answers: the table has left `t`, and its new name is then swapped too. It stays with the new name, since a table that was renamed for good may be altered online within the hour.
