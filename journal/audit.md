# The audit

## The problem

No rule can prevent [a write that no feed carries](bugs/writes-that-no-feed-carries.md), or somebody's write at a MySQL replica. [`verify`](verify.md) finds both, if somebody runs it. It is one transaction over every table, which holds up the sink's DDL, keeps the server from purging, and starts over after any failure.
The audit must run by default, so it may do none of that, whatever a table's size.

## The oracle

If nobody else writes to a replica and SQL finds it equal to the source, any alarm is false. If somebody does, the audit must end with every missing and changed row right, every extra row in place, and no watermark beside an extra row.
`TestReplicas` checks the first amid random DDLs, changes, a rescan and two seeks, with the audit running all the time. `TestRules` checks the second for eight kinds of key, with slices of 16 rows.

## Slices

Each slice is `verify`'s comparison of some keys, as of its own watermark. The difficulty is that a slice must mean the same rows on both sides, and a collation may order them differently.

| Way | Outcome |
|---|---|
| A table at a time | Not built: a terabyte at the default pace is a snapshot and a GC hold of six days |
| Ranges of the store, with each row looked up at the server | Not built: it never finds an extra row |
| The same, with a count that the writer keeps up from inserts and deletes | Not built: the count of a range must be joined to a stream that has gone on, through replays and seeks |
| Cut at the server's rows, and work out each cut's key in the store | Built |

The cuts form a chain from one end to the other on both sides, so every row is in some slice, even if a key was worked out wrongly. Equal slices therefore always prove the table. A wrong order can only make a row seem missing from one slice and extra in another.
For integers the order is certain. For any other key such a finding has the table compared in one slice. So a bad cut costs time, and never an answer.

## Locks

The first plan was for the sink to kill the audit's session before a DDL. That would have starved a table with frequent DDLs, and done nothing for a user's own DDL.
Instead each statement reads a bounded number of rows, and `ROLLBACK TO SAVEPOINT` then frees the table's lock and keeps the snapshot. All three servers do so. They also end a statement after 2 s and a silent session after 3 s, so the bound holds for a frozen puller too.

A DDL can now pass through a slice. That may make equal rows differ, as when PostgreSQL shows an older snapshot a rewritten table as empty. So the writer discards a difference in a table that it has altered or cleared since the snapshot, and any difference must show in two snapshots.

## Repair

A repair is a rescan, as in `verify`, with two changes:

- A rescan of all of a partition's keys sweeps its extra rows. So the audit leaves out the bare prefix, which is no row's key.
- `verify --repair` reloads a table whose rows could collide. The audit may not, so an extra row can hold the unique value of a missing one. The sink passes over such a row instead of stopping, and the difference stays.

The first version asked again in each pass for rows that it could not mend. Each rescan ended the `verify --repair` that the status had advised. Beside extra rows it now asks only if the counts have changed, and it never asks while `verify` runs.

## Where its progress lies

In the sink's own progress, which the writer commits anyway. That is fenced, moves with the sink, and goes back with a restore of the tables. The previous release ignores the field, so no format was raised. The cost is that a paused sink shows no proof.

## The pace

`verify` took a puller 27 ms of CPU for each MB, so 2 MiB a second is about 6% of a core, and a terabyte in six days. A short row counts as 200 bytes, or narrow tables would take several times as much.

One run on a busy machine upgraded a MySQL and a PostgreSQL replica of 360,001 rows from `ef3b092d`, with the defaults and 20 changes a second. Each had one planted row, and the puller was killed in mid-pass. Both went on from their last slice, mended that row, and were proved 69 s and 86 s after their passes began.
In another, a pass over 100,000 rows read exactly that many from the store, with `--where` too.

A slice's peek opens legs for all of the subscription's keys. The log keeps only 3 s beyond what is acknowledged, so behind a slower sink each slice would have had every shard read its history. An exact peek's legs therefore go on from the present.
They still bring the changes of the moment, which the comparison discards. Narrowing the plan to the slice's keys would spare that, and was not built.
