# Four rules for replicas

Independent model-run tests lost rows from replicas in over a dozen ways. Nearly all came from trusting the server to mean what the source means, or memory to outlast a crash. The fixes follow four rules, and `test/replicas` holds MySQL, MariaDB and PostgreSQL to them.

1. A row is deleted or overwritten only if it is provably that row of the source.
2. A table that the sink takes must hold the source's rows exactly.
3. A step of several commits is recorded first, and destroys nothing unless it can finish.
4. Only what is durable is acknowledged.

Unless a result is given, an option below was reasoned about and not built.

## Who gives way

In a replay, a row may meet a *rival*: another that has its unique value.

| Option | Outcome |
|---|---|
| Delete the rival, which is from later in the stream and will come again | What we had. It is also deleted if it only looks equal: by a collation, an added index or a made-up value |
| Delete it only if the values are identical | A made-up value is identical |
| Delete it, and withhold the watermark until it has come again | Never wrong under a watermark, but the row is gone by the time that is known |
| Keep the rival, and let the new row wait. **Chosen** | If the rival is truly later, the new row must change before the rival gets the value, so its wait ends by itself. Nobody need find the rival, so prefixes and expressions work too |

The waiting changes are stored whole. With only their keys, `resume` and dead letters could not work, as their position is long acknowledged.
At first each such row was found by halving. A replay in which all of 20,000 rows collide took 41 s in MySQL and 17 s in PostgreSQL, against 1.7 and 2.0 s with eviction. Each figure is of one run.
We guessed that a row which waits needlessly does no harm, and let up to 64 wait together: 2.2 and 2.1 s. [That was wrong](bugs/replayed-backfill-stops-replica.md), and is undone. The sink now [asks which rows have rivals](bugs/colliding-replay-crawls.md).

After a seek forward a rival may be out of date for good. It gives way if it has identical values in one of the source's indexes. Otherwise the row is refused, which is new for an index over a prefix or an expression.

## Whether a DDL has run

| Option | Outcome |
|---|---|
| Any change of `SHOW CREATE TABLE` | What we had. The operator's index passed for it |
| Set a mark in the table's comment, in the same `ALTER` | Exact, but every DDL needs a second to remove it, and MySQL may then no longer add a column instantly |
| Compare the columns or indexes that the DDL changes with empty models of the table before and after. **Chosen** | Costs nothing without a crash |

We ran the comparison after every DDL of `TestReplicas` and of other SQL files. It recognised 693 of 695. The two others only gave a column its own definition again, which may be repeated.

## Durability

With `innodb_flush_log_at_trx_commit=0`:

| Option | Outcome |
|---|---|
| Refuse the server | The setting is common for replicas, and cannot be changed for one session |
| `FLUSH ENGINE LOGS` | Took 2 ms in MySQL, but needs `RELOAD`. In MariaDB it did nothing |
| Truncate a small table, since a DDL syncs the log | Seemed to work in both. Five DDLs a second would break `mysqldump --single-transaction` |
| Wait in each flush until the log is synced | The sink would mostly wait |
| Let only the acknowledgement wait. **Chosen** | Needs no privilege |

We assumed that MySQL's `Innodb_redo_log_current_lsn` is current. It stayed the same over five commits, as a background thread copies it. So the goal is the first value that differs from the one after the commit, or any that is read a second later.

## Readers across a DDL

The view must tell that a reader's snapshot is older than a rename or a truncation.

| Option | Outcome |
|---|---|
| Compare with `information_schema` | Current in MariaDB, but MySQL showed it as of the snapshot too |
| Compare with a `MEMORY` table | Group replication and many hosted servers allow none |
| Compare with a named lock of the sink | Gone whenever the sink is |
| Truncate `fairfeed.parts` | Other sinks would queue behind a reader too |
| Truncate a table that only the view reads. **Chosen** | Works alike in all three. It also protects a reader who does not look at the watermark again |

## Types that hold less than TiDB's

MySQL's `latin1` lacks most characters, and InnoDB limits the sum of a row's short strings.

| Option | Outcome |
|---|---|
| Widen every column that could need it | Built for short strings, and undone: it rewrote sound tables, and broke their indexes |
| Alter the table in mid-transaction | MySQL would commit half of it |
| Let the rows wait, and alter the table after the commit | A row that waits loses its former version, and with it the user's own columns |
| End the attempt, and alter the table at the start of the next. **Chosen** | The need is kept in memory, since after a crash the row shows it again. The result is stored in the table's definition |

The doomed attempt goes on to its flush, so that 200 such tables cost one retry and not 200. We first ended it before the waiting rows were written, and so would have lost one that needed a wider column. Now every commit checks.

## What it costs

`TestReplicaRates` with 100,000 rows and one part, in thousands of rows a second. The versions ran alternately, on four cores of a busy machine. The runs differ by more than the versions do.

| | `f4bab5e9` | With the rules |
|---|---|---|
| MySQL, snapshot | 35, 36, 48 | 35, 35, 38 |
| MySQL, changes | 17, 21, 23 | 18, 22, 19 |
| PostgreSQL, snapshot | 64, 55, 66 | 61, 75, 66 |
| PostgreSQL, changes | 29, 29, 22 | 30, 37, 37 |

It was the same when measured again, with widening and the other later fixes:

| | `f4bab5e9` | With all the fixes |
|---|---|---|
| MySQL, snapshot | 38, 41, 38 | 39, 37, 48 |
| MySQL, changes | 17, 15, 21 | 15, 16, 24 |
| PostgreSQL, snapshot | 73, 63, 59 | 69, 76, 76 |
| PostgreSQL, changes | 31, 30, 33 | 28, 30, 34 |

[Sample rows](bugs/emptied-replica-hides-behind-sinks-writes.md) cost nothing that shows either. They mostly cost at deletes, though, of which this load has none.

| | Before | With samples |
|---|---|---|
| MySQL, snapshot | 39, 33, 39 | 33, 39, 45 |
| MySQL, changes | 25, 20, 23 | 20, 23, 24 |
| PostgreSQL, snapshot | 56, 61, 68 | 67, 57, 62 |
| PostgreSQL, changes | 44, 32, 33 | 33, 43, 35 |

[Locking them before an update](bugs/emptying-slips-past-samples.md) may cost PostgreSQL's changes a tenth or two. The bare writer was slower in the same two runs, though: the sink had 91, 78 and 95% of its rate before, and 86, 88 and 85% after. What DDLs now cost was not measured.

| | Before | With the locks |
|---|---|---|
| MySQL, snapshot | 40, 42, 39 | 38, 45, 44 |
| MySQL, changes | 25, 25, 23 | 23, 25, 22 |
| PostgreSQL, snapshot | 64, 69, 64 | 68, 83, 62 |
| PostgreSQL, changes | 40, 32, 40 | 31, 37, 31 |

An index over an expression, in a table with no primary key, crashes [the SQL front's own replica](sql-front.md). A sink's replica is not affected, and `TestReplicas` has the case.

## Suspicions that were ruled out

| Suspicion | What `TestRules` showed |
|---|---|
| Parts collide on an adopted unique index that the sink would have cut short | Values swap across four parts, as under any index of the user's |
| A second MySQL user may not replace the view | It may, whoever defined it |
| An adopted table's check outlives the source's | It does. The row is refused, and comes once the check is dropped |

Two more were about copies in PostgreSQL:

- A copy that is restored to a widened position does get its clear. Such a position now carries its origin, as `catalog.TestAWidenedPositionFromABackupClearsWhatOnlyItOwes` shows. If that is forgotten, one that is behind the acknowledgement clears all that it owes.
- A parameter that was changed in another cluster cannot hide a sink's return. An import no longer compares databases' URIs, and a copy is known by the positions that it stores. That is by reading, and was not run.

A dump that includes `fairfeed` does delay destructive DDLs. That is the price of the guard, and the manual says so.

A PostgreSQL replica had twice stopped beside seeks and `MODIFY COLUMN`, and asked for a table's rows again. We played nine kinds of seek and rescan on a real puller, each with the sink past the conversion, paused before it, and racing it.
Only a seek back with no snapshot, across a conversion that the replica had applied, stopped it. The manual says so, since the old values cannot be made from the new. The remedy gave the source's rows each time, and `TestRules` now carries it out.
